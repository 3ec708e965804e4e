package dev.tidemark.engine;

import static dev.tidemark.model.BuildRules.DAY_EPOCHS;
import static dev.tidemark.model.BuildRules.SURE_EPOCHS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.engine.replay.MisfitException;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A draft gets what its collection made of a late write, or is refused. It is never wrong. */
class ExpiryBesideDraftsTest extends ChangesSinceForkTest {
  @Test
  void aRowThatWasMadeAgainAfterItsRevisionMayHaveExpiredIsNotDropped() throws IOException {
    inEpoch(10);
    beginDraft(false);
    follow("{'id':'a','_delete':true,'_revision':10}");
    compactAll();
    inEpoch(11 + DAY_EPOCHS);
    follow("{'id':'a','_revision':1}");
    assertThat(all(shelf.slice())).containsExactly("a {}");

    assertThatThrownBy(this::carry)
        .isInstanceOf(MisfitException.class)
        .hasMessageContaining("may or may not have expired");
  }

  @Test
  void anOldDraftTakesTheStaleWritesWhoseOutcomeIsKnown() throws IOException {
    inEpoch(10);
    beginDraft(false);
    follow("{'id':'a','_delete':true,'_revision':10}", "{'id':'b','_revision':10}");
    inEpoch(9 * DAY_EPOCHS);
    follow("{'id':'a','_delete':true,'_revision':10}", "{'id':'b','_revision':9,'rev':1}");
    follow("{'id':'a','_patch':true,'_revision':9}", "{'id':'c','_delete':true,'_revision':10}");
    inEpoch(10 * DAY_EPOCHS);
    follow("{'id':'c','_revision':9}");
    carry();
    assertThat(inDraft()).containsExactly("b {}");
  }

  @Test
  void aRevisionThatExpiredBeforeTheDraftStopsNothing() throws IOException {
    deleteAndCompactIn(10);
    inEpoch(11 + DAY_EPOCHS);
    beginDraft(false);
    follow("{'id':'a','_revision':1}");
    layRevisions();
    carry();
    assertThat(inDraft()).containsExactly("a {}");
  }

  @Test
  void aRowThatWasWrittenAgainInTimeKeepsItsRevisionHoweverLateThePublish() throws IOException {
    deleteAndCompactIn(10);
    beginDraft(false);
    follow("{'id':'a','rev':1}");
    inEpoch(11 + DAY_EPOCHS);
    layRevisions();
    carry();
    writeToDraft("{'id':'a','_revision':5,'rev':2}");
    assertThat(inDraft()).containsExactly("a {'rev':1}");
  }

  @Test
  void aRevisionThatADeleteByFilterBringsKeepsItsDate() throws IOException {
    deleteAndCompactIn(10);
    inEpoch(DAY_EPOCHS);
    beginDraft(false);
    writeToDraft("{'id':'a','rev':1}");
    deleteWhere("rev", 1, "-");
    replay();
    inEpoch(11 + DAY_EPOCHS);
    follow("{'id':'a','_revision':1}");
    carry();
    assertThat(inDraft()).containsExactly("a {}");
  }

  static IntStream seeds() {
    return IntStream.range(0, 150);
  }

  /** The copy and the collection are compacted at other times. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyHasItsCollectionsRowsOrIsRefusedAfterHalfADay(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    long epoch = 1;
    long began = 0;
    for (int step = 0; step < 24; step++) {
      epoch += random.nextLong(random.nextInt(4) > 0 ? DAY_EPOCHS / 8 : 2 * DAY_EPOCHS);
      inEpoch(epoch);
      if (step == 8) {
        began = epoch;
        beginDraft(true);
      }
      follow("{'id':'b','_delete':true,'_revision':" + epoch + "}", someLine(random, step));
      if (random.nextBoolean()) {
        compactAll();
      }
      if (began > 0 && random.nextBoolean()) {
        try {
          carry();
        } catch (MisfitException _) {
          assertThat(epoch).isGreaterThan(began + SURE_EPOCHS);
          return;
        }
        if (random.nextBoolean()) {
          compactDraft();
        }
        assertThat(inDraft()).as("step %d", step).isEqualTo(all(shelf.slice()));
      }
    }
  }

  private static String someLine(SplittableRandom random, int value) {
    String kind =
        List.of("'_delete':true", "'rev':" + value, "'_patch':true,'rev':" + value)
            .get(random.nextInt(5) / 2);
    String revision = random.nextBoolean() ? ",'_revision':" + random.nextInt(20) : "";
    return "{'id':'a'," + kind + revision + "}";
  }

  private void deleteAndCompactIn(long epoch) throws IOException {
    inEpoch(epoch);
    write("{'id':'a','_delete':true,'_revision':10}");
    compactAll();
  }
}
