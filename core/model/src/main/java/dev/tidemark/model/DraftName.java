package dev.tidemark.model;

/**
 * A draft is a collection named {@code shop/nightly}. No name that a user gives has that slash, so
 * only the calls for drafts reach one.
 */
public final class DraftName {
  private static final char SLASH = '/';
  private static final char STAGE = '@';
  private static final String PUBLISHED = "+";

  private DraftName() {}

  public static String of(String collection, String draft) {
    return collection + SLASH + draft;
  }

  /** Of the draft that loads a checkpoint for a rollback. No user can give such a name either. */
  public static String stage(String collection, String checkpoint, long through) {
    return of(collection, checkpoint + STAGE + through);
  }

  /** Of a stage that is published as it then is, so that it may be written to and rewritten. */
  public static String publishedStage(String collection, String checkpoint, long through) {
    return stage(collection, checkpoint, through) + PUBLISHED;
  }

  /** Whether it is a stage that only shows that a checkpoint's own files can be loaded. */
  public static boolean isFixedStage(String name) {
    return isStage(name) && !name.endsWith(PUBLISHED);
  }

  public static boolean isStage(String name) {
    return name.indexOf(STAGE) >= 0;
  }

  public static boolean isDraft(String name) {
    return name.indexOf(SLASH) >= 0;
  }

  /** The collection that a draft is of. Any other name is its own. */
  public static String owner(String name) {
    return isDraft(name) ? name.substring(0, name.indexOf(SLASH)) : name;
  }

  /** The part that the user chose. */
  public static String shortName(String name) {
    return name.substring(name.indexOf(SLASH) + 1);
  }
}
