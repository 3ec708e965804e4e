package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExternalChangeTest extends WorkerFixture {
  private Change.Seal built() throws IOException {
    try (var pipeline = new SegmentPipeline(storeLocation(), () -> coordinator.rules)) {
      return (Change.Seal) pipeline.seal(rows(0, 50)).change();
    }
  }

  @Test
  void aRepeatIsAnsweredEvenAfterItsObjectsHaveGone() throws Exception {
    Change change = built();
    assertThat(submit(change)).isEqualTo(new Call.Saved(1, false));
    assertThat(coordinator.saved.getFirst().external()).isTrue();
    store.delete(storedFiles());
    assertThat(submit(change)).isEqualTo(new Call.Saved(1, true));
  }

  @Test
  void aChangeThatMisdescribesItsRowsIsRefusedAndItsFilesAreLeft() throws Exception {
    Change.Seal right = built();
    Content content = right.segments().getFirst();
    var wrong = new Content(content.shards(), 49, 0, content.rows(), content.indexes());
    assertRefused(() -> submit(new Change.Seal(List.of(wrong))), ErrorCode.BAD_REQUEST, "");
    assertThat(coordinator.saved).isEmpty();
    assertThat(submit(right).change()).isEqualTo(1);
  }

  @Test
  void aChangeFromBeforeAFieldWasAddedOrTheShardsChangedIsAConflict() throws Exception {
    Change change = built();
    CollectionSpec old = coordinator.rules.spec();
    var fields = new ArrayList<>(old.fields());
    fields.add(Field.of("colour", FieldType.KEYWORD));
    for (CollectionSpec spec :
        List.of(
            new CollectionSpec(old.name(), old.id(), old.shards(), 1, fields, old.indexes()),
            new CollectionSpec(
                old.name(), old.id(), 2 * old.shards(), 1, old.fields(), old.indexes()))) {
      coordinator.rules = new BuildRules(spec, 1, 8 << 20, 1 << 20);
      assertRefused(() -> submit(change), ErrorCode.CONFLICT, "build again");
    }
  }

  /** A pipeline of 0.3.0 knows only the first revision of an analyzer. */
  @Test
  void anIndexOfAnEarlierRevisionIsBuiltAgain() throws Exception {
    BuildRules rules = coordinator.rules;
    var wanted = new IndexSettings.Text("folded", 2);
    coordinator.rules =
        rules.withSpec(rules.spec().withIndex("title", new IndexSettings.Text("folded")));
    Change.Seal old = built();
    coordinator.rules = rules.withSpec(rules.spec().withIndex("title", wanted));

    submit(old);

    var saved = (Change.Seal) coordinator.saved.getFirst().change();
    assertThat(saved.segments())
        .allMatch(content -> content.index("title").orElseThrow().settings().equals(wanted))
        .extracting(Content::rows)
        .isEqualTo(old.segments().stream().map(Content::rows).toList());
    assertSavedObjectsAreReadable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCatalogIsToldOfDeletesThatHaveNoRevision(boolean revised) throws Exception {
    byte[] body =
        "{'id':'a','_delete':true,'_if':[{'field':'price','gt':1}]}\n{'id':'b','_delete':true%s}"
            .formatted(revised ? ",'_revision':7" : "")
            .replace('\'', '"')
            .getBytes(StandardCharsets.UTF_8);

    seal(body);
    try (var pipeline = new SegmentPipeline(storeLocation(), () -> coordinator.rules)) {
      submit(pipeline.seal(body).change());
    }

    assertThat(coordinator.saved)
        .extracting(saved -> saved.writes().getFirst().unrevised())
        .containsExactly(!revised, !revised);
  }

  @Test
  void aMissingObjectIsNamed() throws Exception {
    Change change = built();
    store.delete(storedFiles());
    assertRefused(() -> submit(change), ErrorCode.BAD_REQUEST, "is not in the store");
  }

  @Test
  void anotherCollectionsFilesAreNotRead() throws Exception {
    Change change = built();
    coordinator.rules = FakeCoordinator.rules(2, 1);
    assertRefused(() -> submit(change), ErrorCode.BAD_REQUEST, "are named 2/1-");
  }
}
