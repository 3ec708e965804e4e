package dev.tidemark.engine;

import static dev.tidemark.model.BuildRules.DAY_EPOCHS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A draft that began empty ends with no lower revision of any id than its collection had. */
class CarriedRevisionsTest extends ChangesSinceForkTest {
  private static final int IDS = 10;

  /** One line. A revision of 0 is none, and a null value is a delete. */
  private record Line(String id, @Nullable Integer value, boolean patch, int revision) {
    static Line any(SplittableRandom random) {
      int kind = random.nextInt(5);
      return new Line(
          "r" + random.nextInt(IDS),
          kind == 0 ? null : random.nextInt(1_000),
          kind == 1,
          random.nextBoolean() ? 0 : random.nextInt(1, 9));
    }

    String json() {
      return "{'id':'%s',%s%s%s}"
          .formatted(
              id,
              value == null ? "'_delete':true" : "'rev':" + value,
              patch ? ",'_patch':true" : "",
              revision == 0 ? "" : ",'_revision':" + revision);
    }
  }

  /** What docs/rows.md and docs/drafts.md say. */
  private static final class Model {
    final Map<String, Integer> rows = new TreeMap<>();
    final Map<String, Integer> revisions = new TreeMap<>();

    boolean write(Line line) {
      if ((line.revision > 0 && line.revision <= revisions.getOrDefault(line.id, 0))
          || (line.patch && !rows.containsKey(line.id))) {
        return false;
      }
      rows.compute(line.id, (_, _) -> line.value);
      revisions.merge(line.id, line.revision, Math::max);
      return true;
    }

    void takeRevisionsOf(Model collection) {
      collection.revisions.forEach(
          (id, theirs) -> {
            int own = revisions.getOrDefault(id, 0);
            if (own > 0 && own < theirs) {
              rows.compute(id, (_, _) -> collection.rows.get(id));
            }
            revisions.put(id, Math.max(own, theirs));
          });
    }

    List<String> hits() {
      return rows.entrySet().stream()
          .map(row -> "%s {'rev':%d}".formatted(row.getKey(), row.getValue()))
          .toList();
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aDraftComesToWhatTheModelSays(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    var collection = new Model();
    var own = new Model();
    for (int batch = 0; batch < 4; batch++) {
      write(linesFor(collection, random));
      if (random.nextInt(3) == 0) {
        compactAll();
      }
    }
    beginDraft(false);
    for (int batch = 0; batch < 2; batch++) {
      writeToDraft(linesFor(own, random));
      if (random.nextInt(3) == 0) {
        compactDraft();
      }
    }
    layRevisions();
    own.takeRevisionsOf(collection);
    assertThat(inDraft()).containsExactlyInAnyOrderElementsOf(own.hits());

    for (int count = 0; count < 6; count++) {
      Line later = Line.any(random);
      follow(later.json());
      if (collection.write(later)) {
        own.write(later);
        if (later.patch) {
          own.revisions.merge(later.id, later.revision, Math::max);
        }
        if (later.value == null && collection.revisions.getOrDefault(later.id, 0) > 0) {
          own.write(
              new Line(later.id, null, false, collection.revisions.getOrDefault(later.id, 0)));
        }
      }
    }
    carry();

    // A replay of the whole feed shows each id's revision.
    for (int revision = 1; revision <= 9; revision++) {
      if (random.nextInt(4) == 0) {
        compactDraft();
      }
      var replay = new ArrayList<String>();
      for (int id = 0; id < IDS; id++) {
        var line = new Line("r" + id, -revision, false, revision);
        own.write(line);
        replay.add(line.json());
      }
      writeToDraft(replay.toArray(String[]::new));
      assertThat(inDraft())
          .as("after revision %d", revision)
          .containsExactlyInAnyOrderElementsOf(own.hits());
    }
  }

  private static String[] linesFor(Model model, SplittableRandom random) {
    var lines = new String[8];
    for (int at = 0; at < lines.length; at++) {
      Line line = Line.any(random);
      model.write(line);
      lines[at] = line.json();
    }
    return lines;
  }

  @Test
  void manyRowsTakeTheirRevisionsWithoutBeingCopied() throws IOException {
    int count = 20_000;
    write(lines(count, "'rev':1,'_revision':100"));
    beginDraft(false);
    writeToDraft(lines(count, "'rev':2,'title':'oak table'"));
    int own = draft.size();
    layRevisions();
    assertThat(draft.subList(own, draft.size()))
        .extracting(Piece::content)
        .isNotEmpty()
        .allMatch(Content::isOfPatches);

    writeToDraft(lines(count, "'rev':3,'_revision':100"));
    shelf.pieces.clear();
    shelf.pieces.addAll(draft);
    var kept = SearchRequest.builder().text("oak").build();
    assertThat(shelf.search(shelf.slice(), kept).total()).isEqualTo(count);
  }

  @ParameterizedTest
  @CsvSource({
    "false,false,'''rev'':2'",
    "false,true,'''rev'':2'",
    "true,false,'''rev'':2'",
    "true,true,'''title'':''oak'''",
    "false,false,'''title'':''oak'''"
  })
  void aPatchOfARowThatTheDraftLacksLeavesItsRevision(boolean copy, boolean byReplay, String value)
      throws IOException {
    write("{'id':'a','rev':1,'_revision':5}", "{'id':'b','rev':-1}");
    beginDraft(copy);
    if (copy) {
      writeToDraft("{'id':'a','_delete':true}");
    }
    follow("{'id':'a','_patch':true,'_revision':10," + value + "}");
    deleteWhere("rev", -1, "b");
    if (byReplay) {
      replay();
    } else {
      carry();
    }
    for (int round = 0; round < 2; round++) {
      writeToDraft("{'id':'a','rev':3,'_revision':10}");
      assertThat(inDraft()).isEmpty();
      compactDraft();
    }
    writeToDraft("{'id':'a','rev':4,'_revision':11}");
    assertThat(inDraft()).containsExactly("a {'rev':4}");
  }

  @Test
  void aCompactionOfThatPatchAloneKeepsItsRevision() throws IOException {
    carryAPatchWithoutItsRow();
    assertThat(draft).extracting(Piece::content).isNotEmpty().allMatch(Content::isOfPatches);
    compactDraft();
    inEpoch(10 + DAY_EPOCHS);
    writeToDraft("{'id':'a','rev':3,'_revision':7}");
    assertThat(inDraft()).isEmpty();
    inEpoch(11 + DAY_EPOCHS);
    writeToDraft("{'id':'a','rev':4,'_revision':7}");
    assertThat(inDraft()).containsExactly("a {'rev':4}");
  }

  @Test
  void belowLevel3ThatPatchMeansWhatItDoesToTheLastRelease() throws IOException {
    shelf.rules = shelf.rules.withUnlimitedRows(false);
    carryAPatchWithoutItsRow();
    writeToDraft("{'id':'a','rev':3,'_revision':7}");
    assertThat(inDraft()).containsExactly("a {'rev':3}");
  }

  private void carryAPatchWithoutItsRow() throws IOException {
    shelf.rules = shelf.rules.inEpoch(10);
    write("{'id':'a','rev':1}");
    beginDraft(false);
    follow("{'id':'a','_patch':true,'rev':2,'_revision':10}");
    carry();
  }

  @Test
  void aCollectionWithoutRevisionsAddsNothing() throws IOException {
    write("{'id':'a','rev':1}", "{'id':'b','_delete':true}");
    write("{'id':'a','_patch':true,'rev':2}");
    beginDraft(false);
    writeToDraft("{'id':'a','rev':3}");
    List<Piece> own = List.copyOf(draft);
    layRevisions();
    assertThat(draft).isEqualTo(own);
  }

  @Test
  void aRowThatThePublishRemovesKeepsItsRevisionForADayFromThen() throws IOException {
    inEpoch(10);
    write("{'id':'a','_revision':10}");
    inEpoch(5 * DAY_EPOCHS);
    beginDraft(false);
    layRevisions();
    inEpoch(6 * DAY_EPOCHS);
    writeToDraft("{'id':'a','_revision':9,'rev':1}");
    assertThat(inDraft()).isEmpty();
    inEpoch(6 * DAY_EPOCHS + 1);
    writeToDraft("{'id':'a','_revision':9,'rev':2}");
    assertThat(inDraft()).containsExactly("a {'rev':2}");
  }

  @Test
  void aDeletedRowsRevisionThatHasHadItsDayIsLeftBehind() throws IOException {
    inEpoch(10);
    write("{'id':'a','_delete':true,'_revision':10}", "{'id':'b','_delete':true,'_revision':10}");
    compactAll();
    inEpoch(11 + DAY_EPOCHS);
    beginDraft(false);
    writeToDraft("{'id':'a','_revision':1}");
    List<Piece> own = List.copyOf(draft);
    layRevisions();
    assertThat(draft).isEqualTo(own);
  }
}
