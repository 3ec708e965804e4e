package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection's definition.
 *
 * @param id tells it from any dropped collection of the same name
 * @param indexes the wanted settings of each text and vector field
 * @param engine the name of the engine that builds and reads its objects. It is null in a catalog
 *     of format 1, until a node has shown which engine reads them.
 * @param lost the change numbers that restores have skipped
 * @param settings of an {@link #opaque} collection: any JSON value, which only its engine reads
 * @param synonyms groups of phrases that mean the same
 * @param edition the change that last replaced all its rows, by a publish or a rollback, or 0. What
 *     was built or worked out for one edition says nothing of another.
 * @param quotaBytes the most that writes may bring one copy to, or null for no bound
 * @param residency null if none was ever given, which means memory. A draft has none of its own.
 */
public record CollectionSpec(
    String name,
    long id,
    int shards,
    int copies,
    List<Field> fields,
    Map<String, IndexSettings> indexes,
    @Nullable String engine,
    List<Gap> lost,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Object settings,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<List<String>> synonyms,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long edition,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long quotaBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Residency residency) {
  /** The name under which the built-in engine was released. */
  public static final String BUILT_IN_ENGINE = "lucene";

  public static final int MAX_FIELDS = 128;
  public static final int MAX_SYNONYMS_CHARS = 50_000;

  // Tenants mostly have the same fields, whose copies were two thirds of a catalog's heap.
  private static final Interner<List<Field>> FIELDS = new Interner<>();
  private static final Interner<Map<String, IndexSettings>> INDEXES = new Interner<>();

  /** The numbers above {@code after} and up to {@code through}. */
  public record Gap(long after, long through) {}

  /** A definition that names no engine yet. */
  public CollectionSpec(
      String name,
      long id,
      int shards,
      int copies,
      List<Field> fields,
      Map<String, IndexSettings> indexes) {
    this(
        name, id, shards, copies, fields, indexes, null, List.of(), null, List.of(), 0, null, null);
  }

  public CollectionSpec {
    lost = lost == null ? List.of() : List.copyOf(lost); // Format 1 has none.
    synonyms = SynonymGroups.of(synonyms == null ? List.of() : synonyms);
    fields = FIELDS.intern(List.copyOf(fields));
    indexes = INDEXES.intern(Collections.unmodifiableMap(new TreeMap<>(indexes)));
  }

  /**
   * Whether its segments and indexes are files of an engine in another process. Its user's pipeline
   * makes every change, and the cluster builds nothing for it.
   */
  public boolean opaque() {
    return settings != null;
  }

  /** Refuses to build anything for an opaque collection. */
  public void requireBuiltIn() {
    if (opaque()) {
      throw new TidemarkException(
          ErrorCode.BAD_REQUEST,
          "%s has the engine %s, so its pipeline makes its changes".formatted(name, engine));
    }
  }

  public Definition definition() {
    return new Definition(fields, indexes, synonyms);
  }

  /** This collection as one of its versions defines it. */
  public CollectionSpec at(Version version) {
    Definition its = version.definition();
    return its == null || its.equals(definition())
        ? this
        : new CollectionSpec(
            name,
            id,
            shards,
            copies,
            its.fields(),
            its.indexes(),
            engine,
            lost,
            settings,
            its.synonyms(),
            edition,
            quotaBytes,
            residency);
  }

  public ShardSet allShards() {
    return ShardSet.all(shards);
  }

  /** Whether {@code index} was built with the wanted settings. */
  public boolean wants(Index index) {
    return opaque() || index.settings().equals(indexes.get(index.field()));
  }

  public CollectionSpec withId(long newId) {
    return new CollectionSpec(
        name,
        newId,
        shards,
        copies,
        fields,
        indexes,
        engine,
        lost,
        settings,
        synonyms,
        edition,
        quotaBytes,
        residency);
  }

  public CollectionSpec withCopies(int newCopies) {
    return new CollectionSpec(
        name,
        id,
        shards,
        newCopies,
        fields,
        indexes,
        engine,
        lost,
        settings,
        synonyms,
        edition,
        quotaBytes,
        residency);
  }

  public CollectionSpec withQuota(@Nullable Long bytes) {
    return new CollectionSpec(
        name, id, shards, copies, fields, indexes, engine, lost, settings, synonyms, edition, bytes,
        residency);
  }

  public boolean onDemand() {
    return residency == Residency.ON_DEMAND;
  }

  public CollectionSpec withResidency(@Nullable Residency wanted) {
    return new CollectionSpec(
        name,
        id,
        shards,
        copies,
        fields,
        indexes,
        engine,
        lost,
        settings,
        synonyms,
        edition,
        quotaBytes,
        wanted);
  }

  public CollectionSpec withIndex(String field, IndexSettings wanted) {
    var changed = new TreeMap<>(indexes);
    changed.put(field, wanted);
    return new CollectionSpec(
        name,
        id,
        shards,
        copies,
        fields,
        changed,
        engine,
        lost,
        settings,
        synonyms,
        edition,
        quotaBytes,
        residency);
  }

  /** Refuses more synonyms than a collection may have. */
  public static void checkSynonyms(List<List<String>> groups) {
    int chars = groups.stream().flatMap(List::stream).mapToInt(String::length).sum();
    if (chars > MAX_SYNONYMS_CHARS) {
      throw new TidemarkException(
          ErrorCode.BAD_REQUEST,
          "all synonyms together have at most %d characters, not %d"
              .formatted(MAX_SYNONYMS_CHARS, chars));
    }
  }

  public CollectionSpec withSynonyms(List<List<String>> groups) {
    return new CollectionSpec(
        name,
        id,
        shards,
        copies,
        fields,
        indexes,
        engine,
        lost,
        settings,
        groups,
        edition,
        quotaBytes,
        residency);
  }

  /** Whether its engine searches it better with a {@link Content#isSummary summary}. */
  public boolean wantsSummary() {
    return BUILT_IN_ENGINE.equals(engine)
        && fields.stream().anyMatch(f -> f.type() == FieldType.TEXT);
  }

  /** With one more field, after the others, and its index's settings if it has one. */
  public CollectionSpec withField(Field field, @Nullable IndexSettings wanted) {
    List<Field> all = Stream.concat(fields.stream(), Stream.of(field)).toList();
    var spec =
        new CollectionSpec(
            name,
            id,
            shards,
            copies,
            all,
            indexes,
            engine,
            lost,
            settings,
            synonyms,
            edition,
            quotaBytes,
            residency);
    return wanted == null ? spec : spec.withIndex(field.name(), wanted);
  }

  public CollectionSpec withEngine(String name) {
    return new CollectionSpec(
        this.name,
        id,
        shards,
        copies,
        fields,
        indexes,
        name,
        lost,
        settings,
        synonyms,
        edition,
        quotaBytes,
        residency);
  }

  public CollectionSpec withSettings(Object opaque) {
    return new CollectionSpec(
        name,
        id,
        shards,
        copies,
        fields,
        indexes,
        engine,
        lost,
        opaque,
        synonyms,
        edition,
        quotaBytes,
        residency);
  }

  public CollectionSpec withLost(Gap gap) {
    List<Gap> all = Stream.concat(lost.stream(), Stream.of(gap)).toList();
    return new CollectionSpec(
        name,
        id,
        shards,
        copies,
        fields,
        indexes,
        engine,
        all,
        settings,
        synonyms,
        edition,
        quotaBytes,
        residency);
  }

  /**
   * Names the line of changes that it is in. Every restore, forced start and restart of a majority
   * begins another, and what was worked out in one says nothing of any other. Compare it only for
   * equality, since a restore can also return to a history that had been left.
   */
  public long history() {
    return lost.isEmpty() ? 0 : lost.getLast().through();
  }

  /** Whether a change of this number, if there was one, was saved after a restored backup. */
  public boolean hasLost(long change) {
    return !lost.isEmpty()
        && lost.stream().anyMatch(gap -> gap.after() < change && change <= gap.through());
  }

  /** This collection under another name and id, with every setting that it has. */
  public CollectionSpec renamed(String newName, long newId) {
    return new CollectionSpec(
        newName,
        newId,
        shards,
        copies,
        fields,
        indexes,
        engine,
        lost,
        settings,
        synonyms,
        edition,
        quotaBytes,
        residency);
  }

  /** The same definition for a draft, whose numbers have the same gaps. */
  public CollectionSpec named(String other) {
    return new CollectionSpec(
        other, 0, shards, copies, fields, indexes, engine, lost, settings, synonyms, 0, null, null);
  }

  /** This collection in an edition whose rows are laid out as {@code other} says. */
  public CollectionSpec inEdition(long number, CollectionSpec other) {
    return new CollectionSpec(
        name,
        id,
        other.shards,
        copies,
        other.fields,
        other.indexes,
        engine,
        lost,
        settings,
        synonyms,
        number,
        quotaBytes,
        residency);
  }

  /** The names of its fields that {@code other} has none of. */
  public List<String> fieldsNotIn(CollectionSpec other) {
    return fields.stream()
        .map(Field::name)
        .filter(name -> other.fields.stream().noneMatch(field -> field.name().equals(name)))
        .toList();
  }

  /** Whether it has one of the other's fields with another type. */
  public boolean retypesAnyOf(CollectionSpec other) {
    List<String> dropped = other.fieldsNotIn(this);
    return other.fields.stream()
        .anyMatch(field -> !dropped.contains(field.name()) && !fields.contains(field));
  }

  public boolean hasLayoutOf(CollectionSpec other) {
    return shards == other.shards && fields.equals(other.fields) && indexes.equals(other.indexes);
  }

  /** Whether segments that were built for {@code other} can be served as they are. */
  public boolean readsSegmentsOf(CollectionSpec other) {
    return shards == other.shards
        && fields.size() >= other.fields.size()
        && fields.subList(0, other.fields.size()).equals(other.fields)
        && indexes.entrySet().containsAll(other.indexes.entrySet());
  }

  /** Whether both define one edition of one collection. */
  public boolean continues(CollectionSpec other) {
    return id == other.id && edition == other.edition;
  }
}
