package dev.tidemark.core.catalog.calls;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.EpochDates;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.catalog.Revisions;
import dev.tidemark.core.protocol.AgedReceipt;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Takes what guards a name to the name's next cell: its fences, and the receipts of the calls about
 * it. Without them the retry of a drop would delete the name's next collection, and a fenced write
 * would be saved there ({@code MovedNameTest}).
 *
 * <ol>
 *   <li>A cell reports the guards of its {@link #unusedNames} along with the names that it uses.
 *   <li>The first cell {@link #kept keeps} those of each name that it moves or frees. It also keeps
 *       the fences of every name that no collection has.
 *   <li>It gives them out {@link #with} the name's home.
 *   <li>That cell records their {@link #arrival} before it looks at a create or a restore.
 * </ol>
 *
 * <p>A name whose guards cannot all go with it stays in its cell until they have expired.
 */
public final class NameGuards {
  /** So many receipts fit easily in one message, and in one entry of the log. */
  static final int MAX_RECEIPTS = 100_000;

  /** The subject that says that this catalog has guards of a name that it does not use. */
  private static final String KEPT = "the guards of ";

  /** The subject that lasts as long as the guards from below feature level 2. */
  private static final String EARLIER = "the earlier release's guards";

  /** What the upgrader records as a catalog leaves that level. */
  public static final CatalogRecord UNTRACED = new CatalogRecord.Called(0, List.of(EARLIER), 0, 0);

  /** What to tell whoever wants to move a collection while guards {@link #canMove} not. */
  public static final String AWAIT_LEVEL = "Wait until ten minutes after the upgrade";

  private NameGuards() {}

  /** False while there may be receipts from feature level 1, which do not say what they guard. */
  public static boolean canMove(Catalog catalog) {
    return catalog.revisions().of(EARLIER) == 0;
  }

  /** The same of a live catalog's image. A backup does not show it. */
  public static boolean canMove(CatalogImage image) {
    return new Revisions(image.revisions()).of(EARLIER) == 0;
  }

  static String keptSubject(String name) {
    return KEPT + name;
  }

  /** Tokens below this revision are from before the name last came to this cell. */
  static long arrivedAt(Catalog catalog, String collection) {
    return catalog.revisions().of(arrivalSubject(DraftName.owner(collection)));
  }

  private static String arrivalSubject(String name) {
    return "the cell of " + name;
  }

  /** The names that were lately dropped or fenced here, and that no collection has. */
  public static List<CellReport.UnusedName> unusedNames(Catalog catalog) {
    List<String> names =
        Stream.concat(catalog.revisions().droppedNames(), catalog.revisions().subjectsAfter(KEPT))
            .filter(name -> !DraftName.isDraft(name) && catalog.collection(name).isEmpty())
            .distinct()
            .toList();
    var fewestFirst = new ArrayList<>(receiptsOf(catalog, names).entrySet());
    fewestFirst.sort(Comparator.comparingInt(each -> each.getValue().size()));

    var unused = new ArrayList<CellReport.UnusedName>();
    long count = 0;
    for (Map.Entry<String, List<AgedReceipt>> each : fewestFirst) {
      count += each.getValue().size();
      boolean tooMany = count > MAX_RECEIPTS;
      unused.add(
          new CellReport.UnusedName(
              each.getKey(), tooMany ? List.of() : each.getValue(), tooMany, !canMove(catalog)));
    }
    return unused;
  }

  /** It takes one pass over the recent receipts, however many names there are. */
  private static Map<String, List<AgedReceipt>> receiptsOf(Catalog catalog, List<String> names) {
    var byName = new LinkedHashMap<String, List<AgedReceipt>>();
    var byFamily = new HashMap<Long, List<AgedReceipt>>();
    for (String name : names) {
      var own = new ArrayList<AgedReceipt>();
      byName.put(name, own);
      byFamily.put(Receipts.family(name), own);
      byFamily.put(Fences.family(name), own);
    }

    if (!names.isEmpty()) {
      long[] families = byFamily.keySet().stream().mapToLong(it -> it).sorted().toArray();
      catalog
          .receipts()
          .recent(digest -> Arrays.binarySearch(families, digest) >= 0)
          .forEach(each -> Objects.requireNonNull(byFamily.get(each.digest())).add(each));
    }
    return byName;
  }

  /** What the first cell records for names that leave their cell. */
  public static List<CatalogRecord> kept(Catalog first, List<CellReport.UnusedName> names) {
    var byName = new LinkedHashMap<String, List<AgedReceipt>>();
    names.forEach(each -> byName.put(each.name(), each.receipts()));
    return names.isEmpty() ? List.of() : adoption(first, 0, NameGuards::keptSubject, byName);
  }

  /** A name's home, with the guards that the first cell keeps of it. */
  public static Call.Home with(Catalog first, String name, Call.Home home) {
    long keptAt = first.revisions().of(keptSubject(name));
    boolean hasThem = first.directory().cells().orElseThrow().isSelf(home.cell());
    List<AgedReceipt> receipts =
        keptAt == 0 || hasThem
            ? List.of()
            : Objects.requireNonNull(receiptsOf(first, List.of(name)).get(name));
    if (receipts.size() > MAX_RECEIPTS) {
      throw tooMany(name);
    }
    return new Call.Home(home.cell(), home.floor(), home.revision(), keptAt, receipts);
  }

  /** Why the first cell must leave a name in its cell, if it must. */
  public static Optional<TidemarkException> obstacle(CellReport.UnusedName unused) {
    if (unused.tooMany()) {
      return Optional.of(tooMany(unused.name()));
    }
    return unused.untraced()
        ? Optional.of(
            new TidemarkException(
                ErrorCode.CONFLICT,
                "the name %s was dropped or fenced lately, and its idempotency keys and fences cannot go to another cell until ten minutes after the upgrade. Use its old cell, or wait until they have expired, in about ten minutes"
                    .formatted(unused.name())))
        : Optional.empty();
  }

  private static TidemarkException tooMany(String name) {
    return new TidemarkException(
        ErrorCode.BACKLOG,
        "too many keys of the name %s were used or fenced lately to take them to another cell; they expire in about ten minutes"
            .formatted(name));
  }

  /** What a cell records when it is given a name's home, unless it has done so already. */
  public static List<CatalogRecord> arrival(Catalog catalog, String name, Call.Home home) {
    long key = Receipts.key(0, "arrival " + name + " " + home.keptAt());
    boolean isNews =
        home.keptAt() != 0
            && catalog.collection(name).isEmpty()
            && catalog.receipts().find(key).isEmpty();
    return isNews
        ? adoption(catalog, key, NameGuards::arrivalSubject, Map.of(name, home.receipts()))
        : List.of();
  }

  /**
   * A fence holds a revision of its own cell, so here it takes the next one. It needs no date, as
   * it only refuses. A name that has been here before may have a receipt twice, and each move would
   * double those.
   */
  private static Stream<AgedReceipt> renumbered(
      Catalog catalog, String name, List<AgedReceipt> receipts) {
    long ofFences = Fences.family(name);
    long firstGood = catalog.token().revision() + 1;
    var youngest = new LinkedHashMap<Long, AgedReceipt>();
    for (AgedReceipt each : receipts) {
      youngest.merge(
          each.key(),
          each.digest() == ofFences
              ? new AgedReceipt(each.key(), ofFences, firstGood, each.age(), EpochDates.UNDATED)
              : each,
          (one, other) -> one.age() < other.age() ? one : other);
    }
    return youngest.values().stream();
  }

  private static List<CatalogRecord> adoption(
      Catalog catalog,
      long key,
      UnaryOperator<String> subjectOf,
      Map<String, List<AgedReceipt>> byName) {
    Stream<String> subjects = byName.keySet().stream().map(subjectOf);
    Stream<AgedReceipt> receipts =
        byName.entrySet().stream().flatMap(it -> renumbered(catalog, it.getKey(), it.getValue()));
    var marked =
        new CatalogRecord.Called(
            key, Stream.concat(subjects, Stream.of(Fences.ANY)).toList(), 0, 0);
    return List.of(new CatalogRecord.ReceiptsAdopted(receipts.toList()), marked);
  }
}
