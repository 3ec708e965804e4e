package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.tail.TailParts;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A few rows take every kind of write, while flushes, merges and compactions overlap. Slices are
 * opened as a node opens them: a base from an earlier base, and a length from a shorter one. A
 * second collection takes the same writes as seals.
 */
class CopyHistoryTest extends EditingTest {
  /** A job that has been built, and is not yet in service. */
  private record Rewrite(List<Piece> inputs, List<Content> outputs, int entries) {}

  /** A kind of {@link #line}. Half of the seeds write little else, as a price feed does. */
  private static final int COLUMN_PATCH = 2;

  private final List<TailEntry> tail = new ArrayList<>();
  private final List<Rewrite> running = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private Random dice;
  private long lastSeal;
  private int ids;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVersionHasTheRowsOfItsWrites(int seed) throws IOException {
    dice = new Random(seed);
    ids = List.of(10, 40, 150).get(seed % 3);
    inEpoch(5);
    try (var sealed = new Shelf(shelf.engine, shelf.rules, folder)) {
      TailParts ofBase = TailParts.NONE;
      TailParts parts = TailParts.NONE;
      Slice base = null;
      Slice longest = null;
      Slice expected = null;
      List<Piece> opened = List.of();
      for (int step = 0; step < 300; step++) {
        int kind =
            seed % 6 >= 3 && step > 20 && dice.nextInt(8) > 0 ? COLUMN_PATCH : dice.nextInt(12);
        String[] lines =
            Stream.generate(() -> line(kind < 8 ? kind : dice.nextInt(8)))
                .limit(1 + dice.nextInt(Math.max(3, ids / 8)))
                .toArray(String[]::new);
        sealed.seal(rows(lines));
        save(lines);
        work();
        if (dice.nextBoolean()) {
          continue;
        }
        if (!opened.equals(shelf.pieces)) {
          opened = List.copyOf(shelf.pieces);
          ofBase = build(overtaken(), ofBase, parts);
          base = shelf.sliceWith(ofBase, base);
          longest = base;
        }
        parts = build(tail, ofBase, parts);
        longest = shelf.sliceWith(parts, longest);
        story.add(
            "open " + parts.pieces().stream().map(piece -> piece.segment().change()).toList());
        if (step % 20 == 0) {
          sealed.compact(_ -> true, ALL, true);
        }
        expected = sealed.slice(ALL, expected);
        assertThat(rowsOf(longest)).as(() -> String.join("\n", story)).isEqualTo(rowsOf(expected));
      }
    }
  }

  @Test
  void aCompactionOfMostPatchedRowsOpensWithNoRoomToBuildTheOthersAgain() throws IOException {
    write(lines(40, "'title':'old'"));
    write(lines(40, "'_patch':true,'title':'new'"));
    Slice before = shelf.slice();
    shelf.compact(_ -> true, ShardSet.range(0, 3), true);
    PatchStore full =
        (_, _) -> {
          throw new TidemarkException(ErrorCode.NO_ROOM, "the node is full");
        };

    assertThat(all(shelf.engine.slice(shelf.spec(), ALL, shelf.pieces, shelf::open, before, full)))
        .isEqualTo(all(before));
  }

  @Test
  void aRowStaysWhenItsSegmentDropsItForATwinThatHasBecomeAStep() throws IOException {
    write("{'id':'a','title':'old'}");
    write("{'id':'a','_patch':true,'title':'new'}");
    startCleaning(0);
    startCleaning(1);
    serve(running.removeFirst());
    serve(running.removeFirst());
    startCleaning(0);
    write("{'id':'a','title':'ignored','_if':[{'field':'rev','eq':1}]}");
    List<Piece> joined = free().toList();
    start("join", joined, builder().compact(joined, null, shelf::read), 0);
    serve(running.removeLast());
    Slice before = shelf.slice();
    serve(running.removeLast());

    assertThat(all(shelf.slice(ALL, before))).hasSize(1).isEqualTo(all(before));
  }

  private void startCleaning(int place) throws IOException {
    List<Piece> one = List.of(shelf.pieces.get(place));
    start("clean", one, builder().compact(one, allBut(one), shelf::read), 0);
  }

  private List<String> rowsOf(Slice slice) {
    return shelf.search(slice, SearchRequest.builder().limit(ids).build()).hits().stream()
        .map(hit -> hit.id() + " " + hit.row())
        .toList();
  }

  private TailParts build(List<TailEntry> entries, TailParts... earlier) throws IOException {
    TailParts.Joins joins = List.of(TailParts.Joins.values()).get(dice.nextInt(2));
    return TailParts.plan(shelf.spec(), ALL, entries, List.of(earlier), 8 << 10, joins)
        .build(shelf.engine, ALL, entries, shelf::keep);
  }

  private List<TailEntry> overtaken() {
    return tail.subList(0, TailEntry.countThrough(tail, lastSeal));
  }

  private void save(String[] lines) {
    if (dice.nextInt(12) == 0) {
      lastSeal = shelf.seal(rows(lines)).getFirst().change();
      story.add("seal " + lastSeal + List.of(lines));
    } else {
      tail.add(
          shelf.entry(
              String.join("\n", lines).replace('\'', '"').getBytes(StandardCharsets.UTF_8),
              lastSeal));
      story.add("entry " + tail.getLast().change() + List.of(lines));
    }
  }

  private void work() throws IOException {
    boolean mayFlush = !tail.isEmpty() && running.stream().allMatch(job -> job.entries == 0);
    switch (dice.nextInt(20)) {
      case 0 -> {
        if (mayFlush) {
          int count = 1 + dice.nextInt(tail.size());
          start("flush", List.of(), builder().flush(tail.subList(0, count)), count);
        }
      }
      case 1 -> {
        if (mayFlush) {
          merge(Math.max(overtaken().size(), 1 + dice.nextInt(tail.size())));
        }
      }
      case 2, 3, 4 -> compact();
      case 5, 6, 7, 8, 9, 10 -> {
        if (!running.isEmpty()) {
          serve(running.remove(dice.nextInt(running.size())));
        }
      }
      default -> {}
    }
  }

  private void merge(int count) throws IOException {
    List<Piece> inputs = free().toList();
    start(
        "merge",
        inputs,
        builder().compact(withCut(inputs, tail.subList(0, count)), allBut(inputs), shelf::read),
        count);
  }

  private void compact() throws IOException {
    List<Piece> inputs = free().filter(_ -> dice.nextBoolean()).toList();
    List<Piece> context = dice.nextBoolean() ? withCut(allBut(inputs), overtaken()) : null;
    start(
        context == null ? "join" : "clean",
        inputs,
        builder().compact(inputs, context, shelf::read),
        0);
  }

  private void start(String kind, List<Piece> inputs, List<BuiltSegment> built, int entries) {
    running.add(new Rewrite(inputs, shelf.upload(built), entries));
    story.add(
        kind + idsOf(inputs) + (entries == 0 ? "" : " through " + tail.get(entries - 1).change()));
  }

  private void serve(Rewrite job) {
    shelf.pieces.removeAll(job.inputs);
    shelf.add(job.outputs, Segment.Origin.COMPACT);
    tail.subList(0, job.entries).clear();
    story.add("serve " + idsOf(job.inputs) + job.entries + ": " + idsOf(shelf.pieces));
  }

  private SegmentBuilder builder() {
    return new SegmentBuilder(shelf.engine, shelf.rules.withEdits(true));
  }

  private Stream<Piece> free() {
    return shelf.pieces.stream()
        .filter(piece -> running.stream().noneMatch(job -> job.inputs.contains(piece)));
  }

  private List<Piece> allBut(List<Piece> inputs) {
    return shelf.pieces.stream().filter(piece -> !inputs.contains(piece)).toList();
  }

  private List<Piece> withCut(List<Piece> pieces, List<TailEntry> entries) {
    return entries.isEmpty()
        ? pieces
        : Stream.concat(pieces.stream(), Stream.of(TailCut.of(1, shelf.lastNumber() + 1, entries)))
            .toList();
  }

  private static List<Long> idsOf(List<Piece> pieces) {
    return pieces.stream().map(Piece::id).toList();
  }

  private String line(int kind) {
    String what =
        switch (kind) {
          case 0 -> "'_delete':true";
          case 1 -> "'_patch':true,'title':'p%d'";
          case COLUMN_PATCH, 3, 4 -> "'_patch':true,'rev':%2$d";
          default -> "'title':'t%d','rev':%d";
        };
    String revision =
        dice.nextInt(4) == 0 ? ",'_revision':" + (shelf.lastNumber() + 1 + dice.nextInt(40)) : "";
    String condition =
        dice.nextInt(3) == 0 ? ",'_if':[{'field':'rev','eq':%d}]".formatted(dice.nextInt(3)) : "";
    return "{'id':'"
        + dice.nextInt(ids)
        + "',"
        + what.formatted(dice.nextInt(1_000), dice.nextInt(3))
        + revision
        + condition
        + "}";
  }
}
