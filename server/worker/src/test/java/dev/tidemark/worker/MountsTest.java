package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountsTest {
  @TempDir Path dir;

  /** {@code @} stands for the test's directory, in which {@code link} leads to {@code a b}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UUID=1 @/a\\040b ext4 defaults 0 2        | tmpfs /tmp tmpfs    | a b
          '  host:/x\t@/a\\040b/store/\tnfs noauto' | tmpfs /tmp tmpfs    | a b/store
          UUID=1 @/link ext4                        | tmpfs /tmp tmpfs    | a b
          UUID=1 @/link ext4                        | /dev/b @/a\\040b xfs |
          '  #UUID=1 @/a\\040b ext4'                | tmpfs /tmp tmpfs    |
          UUID=1 @/a ext4                           | tmpfs /tmp tmpfs    |
          UUID=1 @/gone ext4                        | tmpfs /tmp tmpfs    |
          UUID=1 / ext4                             | tmpfs /tmp tmpfs    |
          /swapfile none swap                       | tmpfs /tmp tmpfs    |
          """)
  void aVolumeIsMissingIfItIsDeclaredAtOrAboveTheStoreAndNotMounted(
      String declared, String mounted, String missing) throws IOException {
    Path home = dir.toRealPath();
    Files.createDirectories(home.resolve("a b/store"));
    Files.createDirectories(home.resolve("a"));
    Files.createSymbolicLink(home.resolve("link"), home.resolve("a b"));
    var mounts =
        new Mounts(
            Files.writeString(home.resolve("fstab"), "\n" + declared.replace("@", home.toString())),
            Files.writeString(home.resolve("mounts"), mounted.replace("@", home.toString())));

    assertThat(mounts.missingAbove(home.resolve("link/store")))
        .isEqualTo(Optional.ofNullable(missing).map(home::resolve));
  }

  @Test
  void aSystemWithoutTheTablesSaysNothing() throws IOException {
    Path fstab = Files.writeString(dir.resolve("fstab"), "UUID=1 " + dir + " ext4");
    assertThat(new Mounts(fstab, dir.resolve("none")).missingAbove(dir)).isEmpty();
    assertThat(new Mounts(dir.resolve("none"), fstab).missingAbove(dir)).isEmpty();
  }
}
