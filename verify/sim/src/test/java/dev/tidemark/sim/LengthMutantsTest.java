package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The simulator finds each rule of promotion by position that is taken out. */
@EnabledIfEnvironmentVariable(named = "TIDEMARK_TEST_MUTANTS", matches = ".+")
class LengthMutantsTest {
  @TempDir Path folder;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a length is offered before every shard has it | planner/feed/Lengths.java \
          | shards.size() == state.spec().shards() | !shards.isEmpty() | EARLY_PROMOTION
          a length passes a waiting seal | catalog/collection/CollectionState.java \
          | return tail.log().lastThrough(change.number()); | break; | WRONG_ANSWER
          the floor does not rise with an offer | planner/feed/Lengths.java \
          | promotedAt = now; publishFloor(); | promotedAt = now; | WENT_BACKWARDS
          an assignment that waited takes an entry back | planner/session/Sessions.java \
          | runtime.replicas().lengths().withLastOffer(assignment) | assignment | lacks the last offer
          a ceiling lies below the floor | planner/state/ReplicaSet.java \
          | served().length(), served().version())); | served().length(), served().base())); \
          | WENT_BACKWARDS
          """)
  void theSimulatorFails(String fault, String file, String code, String mutation, String violation)
      throws Exception {
    assertThat(new Mutant(folder, file, code, mutation).run(Trials.TailSeeds.class))
        .as(fault)
        .contains(violation);
  }
}
