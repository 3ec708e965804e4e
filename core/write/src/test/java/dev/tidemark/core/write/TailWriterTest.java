package dev.tidemark.core.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.WriteToken;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TailWriterTest implements TailWriter.Io {
  private static final int SETTINGS_CHARS = 50_000;

  private final TailWriter writer = new TailWriter();
  private int asked;

  @Test
  void itKeepsTheDefinitionsThatFitItsBoundAndAsksAgainForTheRest() {
    int fitting = (int) (TailWriter.MAX_DEFINITION_BYTES / SETTINGS_CHARS);
    assertThat(askedInWritingTo(10)).isEqualTo(10);
    assertThat(askedInWritingTo(10)).isZero();

    askedInWritingTo(3 * fitting);
    assertThat(askedInWritingTo(3 * fitting)).isGreaterThanOrEqualTo(2 * fitting);
  }

  private int askedInWritingTo(int collections) {
    asked = 0;
    var saved = new ArrayList<Call.Saved>();
    for (int number = 0; number < collections; number++) {
      var write = new Call.Admit("shop" + number, new Call.Write("k", 0, WriteToken.FIRST), 1);
      writer.append(write, this, new Outcome<>(saved::add, _ -> {}));
    }
    assertThat(saved).hasSize(collections);
    return asked;
  }

  @Override
  public <R> void call(Call<R> call, Outcome<R> outcome) {
    Object reply = new Call.Saved(1, false);
    if (call instanceof Call.Admit admit) {
      asked++;
      CollectionSpec spec =
          new CollectionSpec(admit.collection(), 1, 1, 1, List.of(), Map.of())
              .withSettings("x".repeat(SETTINGS_CHARS));
      reply = new Call.Admitted(null, new BuildRules(spec, 1, 1 << 20, 1 << 20));
    }
    outcome.done().accept(call.replyType().cast(reply));
  }

  @Override
  public void check(CollectionSpec spec, Outcome<List<ShardLines>> outcome) {
    outcome.done().accept(List.of());
  }
}
