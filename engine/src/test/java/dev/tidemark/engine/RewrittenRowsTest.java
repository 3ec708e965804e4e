package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row that one batch deletes and writes again, while a draft needs its deletes. */
class RewrittenRowsTest extends ChangesSinceForkTest {
  private static final String[] AGAIN = {"{'id':'a','_delete':true}", "{'id':'a','rev':2}"};

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void itTakesItsRevisionToTheDraft(boolean folded, boolean replayed) throws IOException {
    write("{'id':'a','_revision':10,'rev':1}");
    beginDraft(false);
    shelf.rules = shelf.rules.keepingDeletes(true);
    follow(AGAIN);
    follow("{'id':'a','rev':3}");
    if (replayed) {
      deleteWhere("rev", 99, "-");
    }
    if (folded) {
      foldSinceFork();
    }
    if (replayed) {
      replay();
    } else {
      carry();
    }
    writeToDraft("{'id':'a','_revision':5,'rev':0}");
    assertThat(inDraft()).containsExactly("a {'rev':3}");
  }

  @Test
  void itIsStoredWholeAndNeedsNoRoomForPatches() throws IOException {
    write("{'id':'a','_revision':10,'rev':1}");
    shelf.rules = shelf.rules.keepingDeletes(true);
    write(AGAIN);
    assertThat(shelf.pieces.getLast().content().patchBytes()).as("room for patches").isZero();
    assertThat(shelf.slice().liveRows().patched()).isEmpty();

    compactAll();
    write("{'id':'a','_revision':5,'rev':0}");
    assertThat(all(shelf.slice())).containsExactly("a {'rev':2}");
  }

  @Test
  void aPipelineMaySealItAfterTheDraftHasGone() throws IOException {
    var builder = new SegmentBuilder(shelf.engine, shelf.rules.keepingDeletes(true));
    List<Content> seal = shelf.upload(builder.seal(rows(AGAIN)));
    shelf.builder().verify(new Change.Seal(seal), _ -> Optional.empty(), shelf::read);
    assertThat(seal).extracting(Content::editCount).containsExactly(1);
  }
}
