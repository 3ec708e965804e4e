package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limit of 1 MiB is on a line. A patch applies however long its row becomes. */
class LongRowsTest extends ChangesSinceForkTest {
  private static final String ROW = "{'id':'a','title':'" + "oak ".repeat(250_000) + "'}";
  private static final String PATCH =
      "{'id':'a','_patch':true,'rev':7,'notes':'" + "elm ".repeat(25_000) + "'}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "'_upsert':true,",
        "'_revision':3,",
        "'_if':[{'field':'rev','exists':false}],"
      })
  void theRowStaysWholeThroughLaterPatchesMergesAndADraft(String guard) throws IOException {
    write(ROW);
    write(PATCH.replace("'rev':7,", guard + "'rev':7,"));
    write("{'id':'a','_patch':true,'price':[" + "1,".repeat(400_000) + "2]}");
    List<String> whole = all(shelf.slice());
    assertThat(whole.getFirst()).hasSizeGreaterThan(2 << 20).contains("'rev':7");
    assertThat(find("elm")).containsExactly("a");

    // Without the rest of its shard, a merge keeps the row as a line beside its patches.
    shelf.rules = shelf.rules.withEdits(true);
    shelf.compact(_ -> true, ALL, false);
    assertThat(all(shelf.slice())).isEqualTo(whole);
    compactAll();
    assertThat(all(shelf.slice())).isEqualTo(whole);

    beginDraft(true);
    follow("{'id':'a','_patch':true,'rev':8,'brand':'ash'}");
    carry();
    compactDraft();
    assertThat(inDraft()).isEqualTo(all(shelf.slice())).isNotEqualTo(whole);
  }

  /** A copy of release 0.6.0 dropped the patch, so one that it saved must stay dropped. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.SECOND, FeatureLevels.THIRD})
  void aSmallWriteKeepsTheRuleOfItsLevelInACheckpointAndAFlush(int level) throws IOException {
    write(ROW);
    byte[] body = PATCH.replace('\'', '"').getBytes(UTF_8);
    ShardLines now = TailRows.check(shelf.engine, shelf.spec(), body).getFirst();
    var earlier = new ShardLines(now.shard(), now.bytes(), 1, 0, now.edits(), now.patches());
    List<ShardLines> lines = List.of(level == FeatureLevels.THIRD ? now : earlier);
    Piece cut = TailCut.of(1, 99, List.of(new TailEntry(shelf.lastNumber() + 1, 0, 0, 0, lines)));

    List<BuiltSegment> flushed = shelf.builder().flush(TailCut.entries(cut.segment()));
    shelf.add(shelf.upload(flushed), Segment.Origin.FOLD);
    assertThat(find("elm")).hasSize(level == FeatureLevels.THIRD ? 1 : 0);
  }

  @Test
  void aPipelineOfRelease060MayStillSealPatches() throws IOException {
    write(ROW);
    BuildRules earlier = shelf.rules.withUnlimitedRows(false);
    List<Content> seal = shelf.upload(new SegmentBuilder(shelf.engine, earlier).seal(rows(PATCH)));
    shelf.builder().verify(new Change.Seal(seal), _ -> Optional.empty(), shelf::read);
    shelf.add(seal, Segment.Origin.SEAL);
    assertThat(shelf.search(shelf.slice(), SearchRequest.builder().text("elm").build()).total())
        .isZero();
  }
}
