package dev.tidemark.coordinator.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.EarlierFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterTest {
  private static final long GROUP = 0x1234_5678_9ABCL;

  private record OfEarlierReleases(
      long group, List<Member> replacements, boolean filling, long forcedAtMs) {}

  @TempDir private Path dir;

  @Test
  void noFlippedBitChangesWhatItSays() throws IOException {
    open().join(GROUP);

    flipEachBit();
  }

  @Test
  void anEarlierReleasesIsReadAndGuardedFromThenOn() throws IOException {
    byte[] plain = EarlierFormat.encode(3, new OfEarlierReleases(GROUP, List.of(), true, 0));
    Files.write(file(), plain);

    assertThat(open().group()).isEqualTo(GROUP);
    flipEachBit();
  }

  private void flipEachBit() throws IOException {
    byte[] whole = Files.readAllBytes(file());
    var read = new HashSet<List<Object>>();
    var refusals = new ArrayList<String>();
    for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      Files.write(file(), damaged);
      try {
        Roster roster = open();
        read.add(List.of(roster.group(), roster.isBlank(), roster.forcedAtMs()));
      } catch (IOException | RuntimeException refused) {
        refusals.add(String.valueOf(refused.getMessage()));
      }
    }
    read.remove(List.<Object>of(GROUP, true, 0L));
    assertThat(read.size()).as("other rosters that were believed").isZero();
    assertThat(refusals).isNotEmpty().allMatch(why -> why.startsWith(file() + " is damaged"));
  }

  private Roster open() throws IOException {
    return new Roster(file(), "c1", List.of(new Member("c1", "127.0.0.1:7500", 0)));
  }

  private Path file() {
    return dir.resolve("roster");
  }
}
