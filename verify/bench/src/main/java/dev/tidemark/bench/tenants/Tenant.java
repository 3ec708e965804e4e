package dev.tidemark.bench.tenants;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.status.CollectionUsage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One collection's rows, and the benchmark's own record of its writes.
 *
 * <p>A row's price is its number. Each of the first rows has one of a few kinds in its title, and a
 * later write adds a row of every kind. So the total and the dearest hit of a search for a kind
 * show exactly which writes an answer has.
 */
final class Tenant {

  static final List<Field> FIELDS =
      List.of(
          Field.of("title", FieldType.TEXT),
          Field.of("brand", FieldType.KEYWORD),
          Field.of("price", FieldType.LONG),
          Field.of("in_stock", FieldType.BOOLEAN),
          Field.of("details", FieldType.KEYWORD));

  static final List<String> KINDS =
      List.of("table", "chair", "lamp", "sofa", "shelf", "rug", "desk", "mirror");

  /** About what a row is charged. */
  static final int ROW_BYTES = 1_000;

  private static final int DETAILS_BYTES = 880;
  private static final String MARKS = "!#()*:;<=>?[]{}|";
  private static final int WORDS = 5_000;

  private record Write(int row, long change, long savedNanos) {}

  final String name;
  private final long seed;
  private final int firstRows;
  private final List<Write> writes = new ArrayList<>(0);
  private int rows;

  Tenant(String name, long seed, long bytes) {
    this.name = name;
    this.seed = seed;
    firstRows = (int) Math.max(KINDS.size(), bytes / ROW_BYTES);
    rows = firstRows;
  }

  byte[] firstLines() {
    return IntStream.range(0, firstRows)
        .mapToObj(this::line)
        .collect(Collectors.joining())
        .getBytes(StandardCharsets.UTF_8);
  }

  /** Has {@code save} write one more row, and records the change that it gives. */
  void write(ToLongFunction<byte[]> save) {
    int row = nextRow();
    record(
        new Write(
            row, save.applyAsLong(line(row).getBytes(StandardCharsets.UTF_8)), System.nanoTime()));
  }

  private synchronized int nextRow() {
    return rows++;
  }

  private synchronized void record(Write write) {
    writes.add(write);
  }

  private String line(int row) {
    var random = new SplittableRandom(seed - row);
    String kinds = row < firstRows ? KINDS.get(row % KINDS.size()) : String.join(" ", KINDS);
    return "{\"id\":\"%s\",\"title\":\"%s %s %s\",\"brand\":\"b%s\",\"price\":%s,\"in_stock\":%s,\"details\":\"%s\"}\n"
        .formatted(
            row,
            "w" + random.nextInt(WORDS),
            "w" + random.nextInt(WORDS),
            kinds,
            random.nextInt(50),
            row,
            random.nextBoolean(),
            details(row));
  }

  /** Ballast that no other row has. It has no words, so that gigabytes of it load quickly. */
  private String details(int row) {
    var bytes = new byte[DETAILS_BYTES];
    new SplittableRandom(seed + row + 1).nextBytes(bytes);
    for (int at = 0; at < bytes.length; at++) {
      bytes[at] = (byte) MARKS.charAt(Math.floorMod(bytes[at], MARKS.length()));
    }
    return new String(bytes, StandardCharsets.US_ASCII);
  }

  static SearchRequest search(int kind) {
    return SearchRequest.builder()
        .text(KINDS.get(kind))
        .sort(List.of(Sort.desc("price")))
        .limit(3)
        .build();
  }

  /** What is judged of an answer. */
  record Gist(long total, String firstId, int detailsHash) {
    static Gist of(SearchResponse answer) {
      return answer.hits().stream()
          .findFirst()
          .map(
              hit ->
                  new Gist(
                      answer.total(),
                      hit.id(),
                      hit.row().tree().path("details").asString().hashCode()))
          .orElseGet(() -> new Gist(answer.total(), "", 0));
    }
  }

  synchronized Gist expected(int kind, long through) {
    int first = Math.ceilDiv(firstRows - kind, KINDS.size());
    IntSummaryStatistics later =
        writes.stream()
            .filter(write -> write.change() <= through)
            .mapToInt(Write::row)
            .summaryStatistics();
    int dearest = Math.max(later.getMax(), kind + (first - 1) * KINDS.size());
    return new Gist(
        first + later.getCount(), Integer.toString(dearest), details(dearest).hashCode());
  }

  /** The newest change that had been acknowledged by then, or 0. */
  synchronized long savedBy(long nanos) {
    return writes.stream()
        .filter(write -> write.savedNanos() - nanos < 0)
        .mapToLong(Write::change)
        .max()
        .orElse(0);
  }

  synchronized boolean isBilledRightly(CollectionUsage usage) {
    return usage.writes() == 1 + writes.size() && usage.writtenRows() == firstRows + writes.size();
  }
}
