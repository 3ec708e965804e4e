package dev.tidemark.engine;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.engine.flat.Format2;
import dev.tidemark.engine.search.Queries;
import dev.tidemark.engine.tail.TailParts;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.LayerPieces;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One collection without a cluster: its store, its current pieces and its open objects. */
final class Shelf implements AutoCloseable {
  Engine engine;
  final List<Piece> pieces = new ArrayList<>();
  BuildRules rules;

  private final Path folder;
  private final Map<StoredObject, Arena> arenas = new ConcurrentHashMap<>();
  private final Map<String, byte[]> files = new HashMap<>();
  private final Map<StoredObject, OpenObject> open = new HashMap<>();
  List<Piece> summary = List.of();
  private long lastNumber;

  Shelf(Engine engine, BuildRules rules, Path folder) {
    this.engine = engine;
    this.rules = rules;
    this.folder = folder;
  }

  CollectionSpec spec() {
    return rules.spec();
  }

  long lastNumber() {
    return lastNumber;
  }

  SegmentBuilder builder() {
    boolean edits = pieces.stream().map(Piece::content).anyMatch(Content::needsEarlierRows);
    return new SegmentBuilder(engine, rules.withEdits(edits));
  }

  ByteBuffer read(StoredObject object) {
    if (object.inLog()) {
      return ByteBuffer.wrap(object.logged());
    }
    return ByteBuffer.wrap(files.get(object.file()), (int) object.offset(), (int) object.length());
  }

  byte[] bytes(StoredObject object) {
    var bytes = new byte[(int) object.length()];
    read(object).get(bytes);
    return bytes;
  }

  void put(String file, byte[] bytes) {
    files.put(file, bytes);
  }

  List<Content> upload(List<BuiltSegment> built) {
    SegmentFile file = SegmentFile.of("file" + files.size(), built);
    files.put(file.name(), file.bytes());
    return file.contents();
  }

  Index upload(BuiltIndex built) {
    String name = "file" + files.size();
    files.put(name, SpillOutput.arrayOf(built.bytes()));
    return built.at(name, 0);
  }

  List<Segment> add(List<Content> contents, Segment.Origin origin) {
    long change = ++lastNumber;
    List<Segment> added =
        contents.stream().map(c -> new Segment(++lastNumber, change, origin, c)).toList();
    added.forEach(segment -> pieces.add(Piece.whole(segment)));
    return added;
  }

  List<Segment> seal(List<Row> rows) {
    return add(upload(builder().seal(rows)), Segment.Origin.SEAL);
  }

  /** Compacts what the chosen pieces have of {@code shards}. */
  void compact(Predicate<Piece> chosen, ShardSet shards, boolean withContext) throws IOException {
    var inputs = new ArrayList<Piece>();
    var left = new ArrayList<Piece>();
    for (Piece piece : pieces) {
      ShardSet taken = chosen.test(piece) ? piece.shards().intersection(shards) : ShardSet.EMPTY;
      if (!taken.isEmpty()) {
        inputs.add(new Piece(piece.segment(), taken));
      }
      if (!taken.equals(piece.shards())) {
        left.add(new Piece(piece.segment(), piece.shards().minus(taken)));
      }
    }
    List<Content> outputs =
        upload(builder().compact(inputs, withContext ? left : null, this::read));
    pieces.clear();
    pieces.addAll(left);
    add(outputs, Segment.Origin.COMPACT);
  }

  void fold(List<Segment> seals) throws IOException {
    List<Content> outputs = upload(builder().fold(seals, this::read));
    pieces.removeIf(piece -> seals.contains(piece.segment()));
    add(outputs, Segment.Origin.FOLD);
  }

  void want(String field, IndexSettings settings) {
    rules =
        new BuildRules(
            spec().withIndex(field, settings),
            0,
            rules.maxSegmentBytes(),
            rules.maxSpanningBytes());
  }

  void swap(int place, String field) throws IOException {
    Piece piece = pieces.get(place);
    Index index = upload(builder().rebuild(piece.content(), field, this::read));
    pieces.set(place, new Piece(piece.segment().with(index), piece.shards()));
  }

  /** The same piece with the index that an older pipeline would give its first field. */
  Piece withTitlesInFormat2(Piece piece) {
    Content content = piece.content();
    RowTable table = engine.readRows(spec(), read(content.rows()));
    var parser = new RowParser(spec());
    List<Object> titles =
        IntStream.range(0, table.size())
            .mapToObj(row -> table.isDelete(row) ? null : table.fields(row, parser).at(0))
            .toList();
    IndexSettings settings = spec().indexes().get("title");
    var label = IndexLabel.of(spec().fields().getFirst(), settings, content);
    var built = new BuiltIndex("title", settings, ByteBuffer.wrap(Format2.index(label, titles)));
    return new Piece(piece.segment().with(upload(built)), piece.shards());
  }

  void summarize() throws IOException {
    byte[] bytes = builder().summarize(pieces.stream().map(Piece::content).toList(), this::read);
    String name = "file" + files.size();
    files.put(name, bytes);
    var object =
        new StoredObject(name, 0, bytes.length, StoredObject.checksum(ByteBuffer.wrap(bytes)));
    summary = List.of(pieceOf(Content.summary(spec(), object, new Content.Basis(0, 0, 0))));
  }

  /** What current would be if it had just these rows, in one seal, and the same summary. */
  Slice sliceOfOnly(List<Row> rows) {
    return slice(
        upload(builder().seal(rows)).stream().map(this::pieceOf).toList(),
        spec().allShards(),
        null);
  }

  /** Current with a tail's parts on top, as a node opens it. */
  Slice sliceWith(TailParts tail, @Nullable Slice previous) {
    return sliceWith(tail, spec().allShards(), previous);
  }

  Slice sliceWith(TailParts tail, ShardSet shards, @Nullable Slice previous) {
    return slice(Stream.concat(pieces.stream(), tail.pieces().stream()).toList(), shards, previous);
  }

  List<OpenObject> keep(Piece piece, List<byte[]> objects) throws IOException {
    List<OpenObject> kept = PatchStore.onHeap(engine).keep(piece, objects);
    for (int at = 0; at < kept.size(); at++) {
      open.put(piece.content().objects().get(at), kept.get(at));
    }
    return kept;
  }

  /** A small write with the next number. */
  TailEntry entry(byte[] body, long stretch) {
    return new TailEntry(
        ++lastNumber, rules.age(), stretch, 0, TailRows.check(engine, spec(), body));
  }

  private Piece pieceOf(Content content) {
    return Piece.whole(new Segment(++lastNumber, lastNumber, Segment.Origin.SEAL, content));
  }

  Slice slice(ShardSet shards, @Nullable Slice previous) {
    return slice(pieces, shards, previous);
  }

  private Slice slice(List<Piece> ofRows, ShardSet shards, @Nullable Slice previous) {
    List<Piece> all = Stream.concat(ofRows.stream(), summary.stream()).toList();
    List<Piece> cut = Piece.cutTo(shards, all);
    return engine.slice(spec(), shards, cut, this::open, previous);
  }

  Slice slice() {
    return slice(spec().allShards(), null);
  }

  SearchResponse search(Slice slice, SearchRequest request) {
    Query query = Query.compile(spec(), request);
    return query.answer(1, 1, round -> List.of(slice.search(round, round.shards(), noDeadline())));
  }

  /** As a pinned cursor reads a slice of some pieces: so many at once, each with its layers. */
  SearchResponse searchInParts(Slice slice, List<Piece> its, int atOnce, SearchRequest request) {
    List<Piece> built = slice.liveRows().built();
    Map<Long, BitSet> dead = slice.liveRows().allDead();
    List<Searchable> parts =
        Stream.concat(its.stream(), built.stream().filter(piece -> !LayerPieces.is(piece)))
            .gather(Gatherers.windowFixed(atOnce))
            .map(some -> Stream.concat(some.stream(), layersOver(some, built)).toList())
            .map(
                some ->
                    engine.part(
                        spec(),
                        spec().allShards(),
                        some,
                        this::open,
                        id -> dead.getOrDefault(id, new BitSet())))
            .toList();
    return Query.compile(spec(), request).answer(1, 1, round -> sum(round, parts));
  }

  private static Stream<Piece> layersOver(List<Piece> some, List<Piece> built) {
    List<Long> ids = some.stream().map(Piece::id).toList();
    return built.stream()
        .filter(LayerPieces::is)
        .filter(layers -> LayerPieces.isShared(layers) || ids.contains(LayerPieces.over(layers)));
  }

  private static List<Partial> sum(Query query, List<Searchable> parts) {
    var queries = new Queries(query.spec(), List.of(query));
    return parts.stream()
        .map(
            part ->
                queries.search(
                    part,
                    query.shards(),
                    Shelf::noDeadline,
                    HeapAllowance.unlimited(),
                    IdleCores.NONE))
        .reduce(queries::add)
        .orElseThrow();
  }

  static long noDeadline() {
    return System.nanoTime() + 3_600_000_000_000L;
  }

  OpenObject open(StoredObject object) {
    return open.computeIfAbsent(object, this::load);
  }

  private OpenObject load(StoredObject object) {
    try {
      return openOffHeap(object, bytes(object));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As in a node, its bytes cannot be read once it has been freed. */
  @SuppressWarnings("MustBeClosedChecker")
  OpenObject openOffHeap(StoredObject object, byte[] bytes) throws IOException {
    Path file = Files.write(Files.createTempFile(folder, "object", ""), bytes);
    Arena arena = Arena.ofShared();
    arenas.put(object, arena);
    try (FileChannel channel = FileChannel.open(file)) {
      return engine.open(
          channel.map(FileChannel.MapMode.READ_ONLY, 0, bytes.length, arena).asByteBuffer(),
          object);
    }
  }

  /** Closes the objects that current does not use. */
  void free() throws IOException {
    var unused = new HashSet<>(open.keySet());
    pieces.forEach(piece -> piece.content().objects().forEach(unused::remove));
    for (StoredObject object : unused) {
      open.remove(object).close();
      Optional.ofNullable(arenas.remove(object)).ifPresent(Arena::close);
    }
  }

  @Override
  public void close() throws IOException {
    pieces.clear();
    free();
  }
}
