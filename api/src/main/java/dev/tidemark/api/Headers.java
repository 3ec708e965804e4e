package dev.tidemark.api;

/** The HTTP headers that are Tidemark's own. */
public final class Headers {
  /** Makes a repeated write the same change. */
  public static final String IDEMPOTENCY_KEY = "Idempotency-Key";

  /** On a search, with any value: asks for {@link #ENTRIES}. */
  public static final String WANT_ENTRIES = "Tidemark-Want-Entries";

  /** The URLs of the collection's entries, separated by spaces. */
  public static final String ENTRIES = "Tidemark-Entries";

  private Headers() {}
}
