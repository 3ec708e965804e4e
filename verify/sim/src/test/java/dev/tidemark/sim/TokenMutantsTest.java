package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Shows that the simulator catches the removal of each rule about late and repeated calls. */
@EnabledIfEnvironmentVariable(named = "TIDEMARK_TEST_MUTANTS", matches = ".+")
class TokenMutantsTest {
  private static final String RULES = "catalog/calls/CallRules.java";
  private static final String LATE_DROP = "DROP call-\\d+ of c. took effect after the later";

  @TempDir Path folder;

  private void assertCaught(String file, String code, String instead, String failure)
      throws Exception {
    String outcome = new Mutant(folder, file, code, instead).run(Trials.CallSeeds.class);
    if (Boolean.getBoolean("sim.figures")) {
      System.out.println(code + ": " + outcome);
    }
    assertThat(outcome).containsPattern(failure);
  }

  @Test
  void withoutTheTokenALateDropDeletesTheNewCollection() throws Exception {
    assertCaught(RULES, "catalog.revisions().of(subject) > token.revision()", "false", LATE_DROP);
  }

  @Test
  void withoutReceiptsARepeatTakesEffectAgain() throws Exception {
    assertCaught(RULES, "receipt.isPresent()", "false", "took effect twice");
  }

  @Test
  void anAppendThatIgnoresItsKeyAndToken() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "planner/Appends.java",
            "CallRules.earlier(planner.catalog(), spec, call.write())",
            "Optional.empty()");
    assertThat(mutant.run(Trials.TailCallSeeds.class)).containsPattern("LATE_CALL|saved twice");
  }

  @Test
  void withoutFloorsANumberedWriteOutlivesItsReceipt() throws Exception {
    assertCaught(RULES, "catalog.receipts().mayHaveDropped(id, numbered)", "false", "saved twice");
  }

  @Test
  void withoutFencesACallThatWasGivenUpTakesEffect() throws Exception {
    assertCaught(RULES, "firstGood > token.revision()", "false", "after its fence");
  }

  @Test
  void withoutExpiryAWriteOutlivesItsReceipt() throws Exception {
    assertCaught(RULES, "token.epoch() < catalog.uploadFloor()", "false", "saved twice");
  }

  @Test
  void aWakingNodeThatUsesTheNewsAtOnce() throws Exception {
    assertCaught(
        "write/DelayedTokenSource.java",
        "long atMs = call.readMs();",
        "long atMs = 0; if (atMs == 0) return latest;",
        "LATE_CALL|saved twice");
  }

  @Test
  void aNodeThatRenewsATokenForACallerWhoHasHungUp() throws Exception {
    assertCaught("write/ForwardedWrite.java", "if (gone)", "if (false)", LATE_DROP);
  }
}
