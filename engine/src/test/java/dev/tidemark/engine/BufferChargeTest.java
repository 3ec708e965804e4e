package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Filter;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.engine.buffer.BufferCharge;
import dev.tidemark.engine.flat.SmallCache;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openjdk.jol.info.GraphLayout;

/**
 * A write buffer holds no more heap than its {@link BufferCharge}, once searches have read every
 * field. The engine has no cache here, so whatever the buffer does not keep is dropped.
 */
class BufferChargeTest {
  private static final int STORED_ROWS = 600;

  enum Lines {
    ANY,
    NEW_ROWS,
    BARE_ROWS,
    DELETES_WITH_REVISIONS,
    IGNORED_PATCHES,
    COLUMN_PATCHES,
    EMPTY_PATCHES,
    PATCHES_OF_ONE_ROW,
    PATCHES_WITH_REVISIONS,
    ARRAYS,
    TEXT_PATCHES,
    VECTOR_PATCHES,
    UPSERTS
  }

  @TempDir Path folder;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final List<TailEntry> entries = new ArrayList<>();
  private Shelf shelf;
  private Samples samples;
  private Slice base;
  private WriteBuffer buffer;

  /** Without the lines' own bytes, which {@link #entries} hold. */
  private long charged;

  private int count;

  @AfterEach
  void closeShelf() throws IOException {
    shelf.close();
  }

  @ParameterizedTest
  @EnumSource(Lines.class)
  void noKindOfLineIsChargedLessThanItTakes(Lines kind) {
    begin(Samples.spec(4));
    checkAtFewWritesAndMany(() -> lineOf(kind), 4_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"standard", "english", "whitespace", "folded", "folded@2", "russian", "german@2"})
  void norIsAnyTextUnderAnyAnalyzer(String analyzer) {
    begin(Samples.spec(1).withIndex("title", IndexSettings.Text.named(analyzer)));
    checkAtFewWritesAndMany(
        () ->
            parse(
                "{'id':'r%d','_patch':%s,'title':'%s'}"
                    .formatted(row(), random.nextBoolean(), text())),
        400);
  }

  @Test
  void norIsALineOfTheWidestDefinition() {
    CollectionSpec spec = Samples.spec(ShardSet.MAX_SHARDS);
    while (spec.fields().size() < CollectionSpec.MAX_FIELDS) {
      spec = spec.withField(Field.of("f" + spec.fields().size(), FieldType.LONG), null);
    }
    begin(spec);
    checkAtFewWritesAndMany(
        () ->
            parse(
                "{'id':'r%d','_patch':%s,'f%d':%d}"
                    .formatted(row() % 20, count % 200 != 1, random.nextInt(8, 128), count)),
        2_000);
  }

  /** Otherwise every search of a long tail would make them again, once the cache was full. */
  @ParameterizedTest
  @EnumSource(names = {"NEW_ROWS", "COLUMN_PATCHES", "TEXT_PATCHES", "UPSERTS"})
  void usualLinesPayForAllTheirReaders(Lines kind) {
    begin(Samples.spec(1));
    while (count < 3_000) {
      write(() -> lineOf(kind), 100);
    }
    long looks = readEveryField();
    System.gc();
    assertThat(readEveryField()).isLessThan(looks).isEqualTo(readEveryField());
  }

  /** Their words take a tenth more than was paid, and the whole index would not fit the cache. */
  @Test
  void onlyWhatLinesHaveNotPaidForNeedsTheCache() {
    begin(Samples.spec(1), 10 << 20);
    Supplier<String> text =
        () -> Stream.generate(() -> letters('a', 26, 20)).limit(2_000).collect(joining(" "));
    while (count < 300) {
      write(() -> parse("{'id':'n%d','title':'%s'}".formatted(count, text.get())), 50);
    }
    long looks = readEveryField();
    System.gc();
    assertThat(readEveryField()).isLessThan(looks).isEqualTo(readEveryField());
  }

  private void begin(CollectionSpec spec) {
    begin(spec, 0);
  }

  private void begin(CollectionSpec spec, long cacheBytes) {
    shelf = new Shelf(SmallCache.engineWith(cacheBytes), Samples.rules(1).withSpec(spec), folder);
    samples = new Samples(random, spec, STORED_ROWS);
    for (int seal = 0; seal < 3; seal++) {
      IntStream rows = IntStream.range(seal * STORED_ROWS / 3, (seal + 1) * STORED_ROWS / 3);
      shelf.seal(
          rows.mapToObj(
                  row ->
                      parse(
                          "{'id':'r%d','_revision':1,'price':1,'notes':'%s'}"
                              .formatted(row, words(40))))
              .toList());
    }
    shelf.seal(samples.batch(STORED_ROWS));
    base = shelf.slice();
    buffer = base.newBuffer();
    charged = BufferCharge.fixed(shelf.pieces.size());
  }

  private void checkAtFewWritesAndMany(Supplier<Row> lines, int most) {
    for (int size : new int[] {1, 20, most / 10, most}) {
      while (count < size) {
        write(lines, Math.ceilDiv(size - count, 2));
        readEveryField();
      }
      buffer.liveRowsAt(buffer.length());
      System.gc(); // It ends what the buffer refers to only weakly.
      long others = GraphLayout.parseInstance(base, entries).totalSize();
      long held = GraphLayout.parseInstance(base, entries, buffer).totalSize() - others;
      assertThat(held).as("at %d lines", count).isPositive().isLessThanOrEqualTo(charged);
    }
  }

  private void write(Supplier<Row> lines, int size) {
    var body = new ByteArrayOutputStream();
    for (int end = count + size; count < end; count++) {
      Row line = lines.get();
      int bytes = line.line().length + 1;
      long charge = BufferCharge.of(line, bytes);
      assertThat(charge)
          .isBetween(
              1L + bytes, BufferCharge.MOST_PER_BYTE * 1L * bytes + BufferCharge.MOST_PER_LINE);
      charged += charge - bytes;
      body.writeBytes(line.line());
      body.write('\n');
    }
    entries.add(shelf.entry(body.toByteArray(), 0));
    buffer.append(entries.getLast());
  }

  /** Returns how often the searches looked at their deadline, as each step of a reader does. */
  private long readEveryField() {
    long[] looks = {0};
    Deadline counted = () -> Shelf.noDeadline() + looks[0]++;
    for (Field field : shelf.spec().fields()) {
      SearchRequest.Builder search = SearchRequest.builder();
      switch (field.type()) {
        case TEXT -> search.text("oak");
        case VECTOR -> search.vector(new VectorQuery("look", new float[] {1, 0, 0, 0}, 0, null, 0));
        default -> search.filter(List.of(Filter.exists(field.name(), true)));
      }
      Query query = Query.compile(shelf.spec(), search.build());
      buffer
          .at(buffer.length())
          .search(query, query.shards(), counted, HeapAllowance.unlimited(), IdleCores.NONE);
    }
    return looks[0];
  }

  private Row lineOf(Lines kind) {
    String patch = "{'id':'r%d','_patch':true,%s}";
    String fields = "'title':'%s','price':%d,'brand':'b%d'".formatted(words(12), count, count);
    return switch (kind) {
      case ANY -> samples.edits(1).getFirst();
      case NEW_ROWS -> parse("{'id':'n%d',%s,'look':[1,2,3,4]}".formatted(count, fields));
      case BARE_ROWS ->
          parse("{'id':'%s','_revision':2}".formatted(letters('a', 26, 3 + count % 500)));
      case DELETES_WITH_REVISIONS ->
          parse("{'id':'%d','_delete':true,'_revision':2}".formatted(count));
      case IGNORED_PATCHES -> parse("{'id':'%d','_patch':true}".formatted(count));
      case COLUMN_PATCHES -> parse(patch.formatted(row(), "'price':" + count));
      case EMPTY_PATCHES -> parse("{'id':'r%d','_patch':true}".formatted(row()));
      case PATCHES_OF_ONE_ROW ->
          parse(patch.formatted(0, count % 2 == 0 ? "'rev':1" : "'rev':null"));
      case PATCHES_WITH_REVISIONS -> parse(patch.formatted(row(), "'_revision':" + (count + 2)));
      case ARRAYS -> parse(patch.formatted(row(), "'rev':" + random.ints(20).boxed().toList()));
      case TEXT_PATCHES -> parse(patch.formatted(row(), "'title':'%s'".formatted(words(6))));
      case VECTOR_PATCHES -> parse(patch.formatted(row(), "'look':[1,2,3,4]"));
      case UPSERTS -> parse(patch.formatted(random.nextInt(2_000), "'_upsert':true," + fields));
    };
  }

  private int row() {
    return random.nextInt(STORED_ROWS);
  }

  /** A few are common, and most are rare. */
  private String words(int count) {
    return Stream.generate(() -> word((int) Math.pow(50_000, random.nextDouble())))
        .limit(count)
        .collect(joining(" "));
  }

  private static String word(int rank) {
    return new SplittableRandom(rank)
        .ints(2 + rank % 7, 'a', 'z')
        .mapToObj(Character::toString)
        .collect(joining());
  }

  /** Words, codes, and scripts with and without spaces. */
  private String text() {
    Supplier<String> part =
        switch (random.nextInt(5)) {
          case 0 -> () -> letters('a', 26, 3) + " ";
          case 1 ->
              () -> letters('a', 26, 2) + random.nextInt(100) + (random.nextBoolean() ? "-" : " ");
          case 2 -> () -> letters('一', 5_000, 3);
          case 3 -> () -> letters('а', 32, 7) + "ями ";
          default -> () -> "\uFDFA";
        };
    return Stream.generate(part).limit(1 + random.nextInt(30)).collect(joining());
  }

  private String letters(char first, int choices, int count) {
    return random
        .ints(count, first, first + choices)
        .mapToObj(Character::toString)
        .collect(joining());
  }

  private Row parse(String line) {
    return new RowParser(shelf.spec())
        .parseLines(line.replace('\'', '"').getBytes(UTF_8))
        .getFirst();
  }
}
