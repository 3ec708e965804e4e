package dev.tidemark.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedMembersTest {
  @TempDir Path dir;

  @Test
  void portsFollowTheGivenOneAndPassOverThoseInUse() throws IOException {
    // This JVM holds the block of that port, and would hand out its lowest ones first.
    int first = Ports.firstAbove(Ports.next(Set.of()) + 30, Set.of());
    int busy = Ports.firstAbove(first, Set.of());
    try (var _ = new ServerSocket(busy, 1, InetAddress.ofLiteral(LocalMember.HOST))) {
      List<Integer> free =
          IntStream.range(first, first + 50).filter(Ports::isFree).limit(6).boxed().toList();
      ClusterOptions options = LocalCluster.in(dir).port(first).portsFollow(true);
      var members = new SavedMembers(options);

      assertThat(
              Stream.of(Role.NODE, Role.WORKER, Role.COORDINATOR)
                  .map(role -> members.place(LocalMember.FIRST_CELL, role, 1))
                  .flatMap(member -> Stream.of(member.httpPort(), member.port())))
          .containsExactlyInAnyOrderElementsOf(free)
          .doesNotContain(busy);
    }
  }
}
