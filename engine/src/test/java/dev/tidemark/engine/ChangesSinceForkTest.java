package dev.tidemark.engine;

import dev.tidemark.api.Row;
import dev.tidemark.engine.replay.CarriedRows;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Gives the shelf's collection a draft, with the jobs that a planner would run for it. */
abstract class ChangesSinceForkTest extends EditingTest {
  /** The collection's pieces when the draft began, and the later ones that were carried. */
  private final List<Piece> earlier = new ArrayList<>();

  /** The other changes since the fork, and their deletes by filter. */
  final List<Piece> sinceFork = new ArrayList<>();

  final List<Long> filters = new ArrayList<>();
  final List<Piece> draft = new ArrayList<>();
  private final List<Long> unfolded = new ArrayList<>();
  private long after;
  private long began;

  void beginDraft(boolean copy) {
    sinceFork.clear();
    earlier.addAll(shelf.pieces);
    draft.addAll(copy ? shelf.pieces : List.of());
    after = shelf.lastNumber();
    began = shelf.rules.age();
  }

  void follow(String... lines) {
    shelf.seal(rows(lines)).forEach(segment -> sinceFork.add(Piece.whole(segment)));
  }

  /** {@code ids} are those that its search found. */
  void deleteWhere(String field, Object value, String... ids) {
    deleteWhere("{'field':'" + field + "','eq':" + value + "}", List.of(ids));
  }

  void deleteWhere(String filter, List<String> ids) {
    String rest = "','_delete':true,'_if':[" + filter + "]}";
    follow(ids.stream().map(id -> "{'id':'" + id + rest).toArray(String[]::new));
    filters.add(sinceFork.getLast().segment().change());
    unfolded.add(filters.getLast());
  }

  /** Folds all that has not been carried. */
  void foldSinceFork() throws IOException {
    var built = new ArrayList<BuiltSegment>();
    new SegmentBuilder(shelf.engine, shelf.rules.withEdits(true))
        .fold(
            sinceFork.stream().map(Piece::segment).toList(),
            unfolded,
            earlier,
            after,
            shelf::read,
            built::add);
    unfolded.clear();
    sinceFork.clear();
    on(sinceFork, () -> shelf.add(shelf.upload(built), Segment.Origin.FOLD));
  }

  void carry() throws IOException {
    convert((rows, outputs) -> rows.outcomes(sinceFork, earlier, after, outputs));
    carried();
  }

  void replay() throws IOException {
    convert((rows, outputs) -> rows.replay(sinceFork, filters, earlier, after, draft, outputs));
    carried();
  }

  void layRevisions() throws IOException {
    convert((rows, outputs) -> rows.revisions(earlier, draft, true, outputs));
  }

  void writeToDraft(String... lines) throws IOException {
    on(draft, () -> write(lines));
  }

  void sealInDraft(List<Row> rows) throws IOException {
    on(draft, () -> shelf.seal(rows));
  }

  void compactDraft() throws IOException {
    on(draft, this::compactAll);
  }

  List<String> inDraft() throws IOException {
    var found = new ArrayList<String>();
    on(draft, () -> found.addAll(all(shelf.slice())));
    return found;
  }

  /** The outputs of a replay by some engine, which leaves the draft as it is. */
  List<BuiltSegment> replayedBy(Engine engine) throws IOException {
    return built(
        engine, (rows, out) -> rows.replay(sinceFork, filters, earlier, after, draft, out));
  }

  private void carried() {
    earlier.addAll(sinceFork);
    sinceFork.clear();
    filters.clear();
    unfolded.clear();
    after = shelf.lastNumber();
  }

  private interface Conversion {
    void run(CarriedRows rows, SegmentBuilder.Outputs outputs) throws IOException;
  }

  private void convert(Conversion job) throws IOException {
    List<BuiltSegment> built = built(shelf.engine, job);
    on(draft, () -> shelf.add(shelf.upload(built), Segment.Origin.FOLD));
  }

  private List<BuiltSegment> built(Engine engine, Conversion job) throws IOException {
    var built = new ArrayList<BuiltSegment>();
    long number = shelf.lastNumber() + 1;
    job.run(
        new CarriedRows(
            engine, shelf.rules, shelf.spec(), number, began, shelf::read, Scratch.HEAP),
        built::add);
    return built;
  }

  private interface Work {
    void run() throws IOException;
  }

  /** Has the shelf hold other pieces than the collection's for a moment. */
  private void on(List<Piece> pieces, Work work) throws IOException {
    List<Piece> collection = List.copyOf(shelf.pieces);
    shelf.pieces.clear();
    shelf.pieces.addAll(pieces);
    work.run();
    pieces.clear();
    pieces.addAll(shelf.pieces);
    shelf.pieces.clear();
    shelf.pieces.addAll(collection);
  }
}
