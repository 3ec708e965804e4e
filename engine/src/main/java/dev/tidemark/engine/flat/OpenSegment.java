package dev.tidemark.engine.flat;

import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.Patcher;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.tail.TailParts;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A piece with its open objects, which have been checked to belong together. */
final class OpenSegment implements Patcher.Opened {
  static final String KEYWORD_ANALYZER = "folded@2";

  final Piece piece;
  final RowsObject rows;

  /**
   * The index of each of the collection's text fields, or null if it is older than the field. A
   * {@link BufferRun} has none here: see {@link #text}.
   */
  final @Nullable TextIndex[] texts;

  /**
   * The analyzer of each of {@link #texts}, with commas between. A field without an index has the
   * definition's, as it will after a compaction. With any other, a stop word was required of older
   * rows alone ({@code DefinitionTest}).
   */
  final String analyzers;

  /** The same, with each one's field. */
  final String indexed;

  private final Map<String, IndexSettings> defined;
  private final boolean whole;
  private final List<IndexObject> indexes;
  private final List<FlatObject> objects;
  private final PieceRows pieceRows;
  private volatile @Nullable RowWeights weights;

  /** Null unless a write buffer shows it at some length. */
  private final ChangedSegment.@Nullable Changes changes;

  /** It is shared with the same segment under any layers. */
  private final AtomicReference<@Nullable DeadRows> lastDead;

  /** For the rows of a {@link BufferRun}, which have no objects. */
  OpenSegment(CollectionSpec spec, Piece piece, RowsObject rows) {
    this(spec, piece, rows, List.of(), List.of());
  }

  private OpenSegment(
      CollectionSpec spec,
      Piece piece,
      RowsObject rows,
      List<IndexObject> indexes,
      List<FlatObject> objects) {
    this.piece = piece;
    this.objects = objects;
    changes = null;
    lastDead = new AtomicReference<>();
    this.pieceRows = new PieceRows(piece, rows);
    this.rows = rows;
    this.indexes = indexes;
    this.defined = spec.indexes();
    whole = piece.shards().equals(piece.content().shards());
    var found = new ArrayList<@Nullable TextIndex>();
    var names = new StringJoiner(",");
    var fields = new StringJoiner(",");
    for (Field field : spec.fields()) {
      if (field.type() == FieldType.TEXT) {
        String analyzer = analyzerOf(field);
        found.add(storedTextOf(field));
        names.add(analyzer);
        fields.add(field.name() + ":" + analyzer);
      }
    }
    texts = found.toArray(new TextIndex[0]);
    indexed = fields.toString().intern();
    analyzers = names.toString().intern();
  }

  private OpenSegment(
      OpenSegment stored, RowsObject patched, ChangedSegment.@Nullable Changes changes) {
    rows = patched;
    this.changes = changes;
    piece = stored.piece;
    texts = stored.texts;
    analyzers = stored.analyzers;
    indexed = stored.indexed;
    defined = stored.defined;
    whole = stored.whole;
    indexes = stored.indexes;
    objects = stored.objects;
    pieceRows = stored.pieceRows;
    lastDead = stored.lastDead;
  }

  /** As {@link RowsObject#under}. */
  OpenSegment under(List<Layer> layers) {
    return new OpenSegment(this, rows.under(layers), null);
  }

  OpenSegment under(ChangedSegment.Changes buffered) {
    return new OpenSegment(this, rows.under(buffered), buffered);
  }

  /** {@code earlier} is the same segment in an earlier slice, whose checks need no repeating. */
  static OpenSegment of(
      CollectionSpec spec,
      Piece piece,
      Function<StoredObject, OpenObject> open,
      @Nullable OpenSegment earlier) {
    if (earlier != null && earlier.piece.segment().equals(piece.segment()) && earlier.isIn(open)) {
      return earlier.piece.shards().equals(piece.shards())
          ? earlier
          : new OpenSegment(spec, piece, earlier.rows, earlier.indexes, earlier.objects);
    }
    var objects = new ArrayList<>(List.of(find(open, piece.content().rows())));
    var rows = new RowsObject(spec, objects.getFirst().bytes());
    rows.checkAgainst(piece.content());
    var indexes = new ArrayList<IndexObject>();
    if (TailParts.is(piece) && piece.content().indexes().isEmpty()) {
      return new OpenSegment(spec, piece, rows, indexes, objects);
    }
    IndexLabel.allOf(spec, rows.fieldCount(), piece.content())
        .forEach(
            (index, label) -> {
              objects.add(find(open, index.object()));
              IndexObject found = objects.getLast().index();
              if (found == null) {
                throw new InvalidObjectException(index.object().id() + " is of the wrong kind");
              }
              found.checkLabel(label);
              indexes.add(found);
            });
    return new OpenSegment(spec, piece, rows, indexes, objects);
  }

  static FlatObject find(Function<StoredObject, OpenObject> open, StoredObject object) {
    if (open.apply(object) instanceof FlatObject found
        && found.object().equals(object)
        && found.isOpen()) {
      return found;
    }
    throw new InvalidObjectException(object.id() + " is not open");
  }

  /** An earlier slice's objects may have been freed, and loaded again. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isIn(Function<StoredObject, OpenObject> open) {
    for (FlatObject object : objects) {
      if (open.apply(object.object()) != object || !object.isOpen()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public PieceRows rows() {
    return pieceRows;
  }

  /** Whether a search of these of the piece's shards reads every row of the segment. */
  boolean isAllIn(ShardSet shards) {
    return whole && shards.equals(piece.shards());
  }

  /** Searches may race here, and either result will do. */
  DeadRows deadRows(BitSet dead) {
    DeadRows known = lastDead.get();
    if (known == null || !known.marks().refersTo(dead)) {
      known = DeadRows.of(dead, rows.size());
      lastDead.set(known);
    }
    return known;
  }

  int liveRows(ShardSet shards, BitSet dead) {
    if (isAllIn(shards)) {
      return rows.size() - dead.cardinality();
    }
    int live = 0;
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      int from = rows.start(shard);
      int to = rows.start(shard + 1);
      live += to - from - (dead.isEmpty() ? 0 : dead.get(from, to).cardinality());
    }
    return live;
  }

  /** The analyzer of a text or keyword field's words. */
  String analyzerOf(Field field) {
    TextIndex index = storedTextOf(field);
    return (index == null ? defined.get(field.name()) : index.label().settings())
            instanceof IndexSettings.Text settings
        ? settings.fullName()
        : KEYWORD_ANALYZER;
  }

  /** Made when it first has a hidden row. */
  RowWeights weights(CollectionSpec spec) {
    RowWeights known = weights;
    if (known == null) {
      known = new RowWeights(spec, piece.content(), rows);
      weights = known;
    }
    return known;
  }

  /** What a text field is searched in. It is nothing if the segment is older than the field. */
  List<TextPart> textOf(Field field) {
    return changes == null
        ? partsOf(storedTextOf(field))
        : changes.textOf(RowsObject.placeOf(rows.spec(), field.name()));
  }

  /** The same for a field by its place among the text fields. */
  List<TextPart> text(int number) {
    if (changes == null) {
      return partsOf(texts[number]);
    }
    int place = -1;
    for (int left = number; left >= 0; ) {
      left -= rows.spec().fields().get(++place).type() == FieldType.TEXT ? 1 : 0;
    }
    return changes.textOf(place);
  }

  private static List<TextPart> partsOf(@Nullable TextIndex index) {
    return index == null ? List.of() : List.of(new TextPart(index, null));
  }

  /**
   * Whether a patched text can be searched beside its other texts. A row that a patch has changed
   * is searched by the definition's analyzers, and format 2 would count that row's words from the
   * patch.
   */
  boolean takesTextLayers(CollectionSpec spec) {
    for (TextIndex index : texts) {
      if (index != null
          && !(index.hasLengths()
              && index
                  .label()
                  .settings()
                  .equals(spec.indexes().get(index.label().field().name())))) {
        return false;
      }
    }
    return true;
  }

  @Nullable TextIndex storedTextOf(Field field) {
    for (IndexObject index : indexes) {
      if (index instanceof TextIndex text && text.label().field().name().equals(field.name())) {
        return text;
      }
    }
    return null;
  }

  boolean hasGraph(String field) {
    return indexes.stream()
        .anyMatch(
            each ->
                each instanceof VectorIndex index
                    && index.hasGraph()
                    && index.label().field().name().equals(field));
  }

  VectorIndex vectors(String field) {
    BufferRun run = rows.run();
    if (run != null) {
      return run.vectors(RowsObject.placeOf(rows.spec(), field)).index();
    }
    return (VectorIndex)
        indexes.stream()
            .filter(i -> i.label().field().name().equals(field))
            .findAny()
            .orElseThrow();
  }
}
