package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The collection alone judges whether a patch of release 0.6.0 makes its row too large. */
class CarriedPatchesTest extends ChangesSinceForkTest {
  private static final String SMALL = "{'id':'a','rev':1}";
  private static final String LARGE = "{'id':'a','rev':1,'title':'" + "x ".repeat(524_200) + "'}";

  static Stream<Arguments> patches() {
    String fields = "'rev':2,'brand':'" + "y".repeat(500) + "'}";
    return Stream.of(
            "'_patch':true",
            "'_patch':true,'_upsert':true",
            "'_patch':true,'_revision':7",
            "'_patch':true,'_if':[{'field':'rev','eq':1}]")
        .map(kind -> "{'id':'a'," + kind + "," + fields)
        .flatMap(line -> Stream.of(Arguments.of(line, false), Arguments.of(line, true)));
  }

  @ParameterizedTest
  @MethodSource("patches")
  void oneThatItTookAppliesToALargerRow(String patch, boolean amongFilters) throws IOException {
    assertThat(isInDraft(SMALL, LARGE, patch, amongFilters)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("patches")
  void oneThatItIgnoredStaysIgnored(String patch, boolean amongFilters) throws IOException {
    assertThat(isInDraft(LARGE, SMALL, patch, amongFilters)).isFalse();
  }

  private boolean isInDraft(String row, String draftsRow, String patch, boolean amongFilters)
      throws IOException {
    shelf.rules = shelf.rules.withUnlimitedRows(false);
    write(row);
    beginDraft(false);
    writeToDraft(draftsRow);
    follow(patch);
    if (amongFilters) {
      deleteWhere("rev", 9, "-");
      foldSinceFork();
      replay();
    } else {
      carry();
    }
    boolean patched = inDraft().getFirst().contains("'rev':2");
    compactDraft();
    assertThat(inDraft().getFirst().contains("'rev':2")).isEqualTo(patched);
    return patched;
  }
}
