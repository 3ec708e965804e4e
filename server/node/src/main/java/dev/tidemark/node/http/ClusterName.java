package dev.tidemark.node.http;

import dev.tidemark.api.Headers;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Wire;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells clients that its cluster is called, so that an address which has passed to
 * another cluster takes none of their calls.
 *
 * <p>Each cell of a service has a number of its own, and all know the first cell's and the later
 * cells' origins. So a name is a list of those, and two names mean the same service if they have
 * one in common. The first cell's number outlasts the cells that come and go, and their origins
 * outlast its restore. A trial copy has the same origins, and took the live service's calls ({@code
 * ClusterNameTest}). So an origin counts only once its cell has joined, and a service that is known
 * to be a copy mixes a number of its own into each.
 *
 * <p>A client whose addresses have all passed to one cluster follows it. That is right only after a
 * restore, so a name ends with the cluster's ancestor, and only kin are told it in a refusal. A
 * rehearsal from an older backup is kin to the cluster that runs, so they must also name one whose
 * place it took.
 *
 * @param header empty until the node has learnt its cluster
 * @param replaces empty if the restore recorded none
 */
public record ClusterName(String header, List<Long> replaces) {
  public static final ClusterName UNKNOWN = new ClusterName("");

  private static final String ANCESTOR = " ~";

  private ClusterName(String header) {
    this(header, List.of());
  }

  public static ClusterName of(long cluster, @Nullable Cells cells) {
    if (cluster == Wire.NO_CLUSTER) {
      return UNKNOWN;
    }
    return new ClusterName(
        Stream.concat(Stream.of(cluster), cells == null ? Stream.empty() : knownToAll(cells))
            .filter(number -> number != Wire.NO_CLUSTER)
            .distinct()
            .map(Long::toHexString)
            .collect(Collectors.joining(" ")));
  }

  private static Stream<Long> knownToAll(Cells cells) {
    Stream<Long> origins =
        cells.met().stream().map(cell -> cell.id().origin() ^ cells.lineage().copy());
    // A restored first cell's own list may still have the number of the cluster that it replaced.
    return cells.self().isFirst()
        ? origins
        : Stream.concat(origins, Stream.of(cells.firstCoordinators().group()));
  }

  /** With 0, it was not restored. */
  public ClusterName restoredFrom(long ancestor, List<Long> replaced) {
    return ancestor == 0 || equals(UNKNOWN)
        ? this
        : new ClusterName(header + ANCESTOR + Long.toHexString(ancestor), replaced);
  }

  /** What a reply says of this cluster. A client adopts the name in any reply but a 421. */
  ClusterName inReplyTo(HttpRequest head, int status) {
    String named = head.headers().get(Headers.CLUSTER);
    if (named != null && status == ErrorCode.WRONG_CLUSTER.httpStatus()) {
      return toStranger(named);
    }
    return head.decoderResult().isSuccess() && accepts(named) ? this : UNKNOWN;
  }

  private ClusterName toStranger(String named) {
    String[] parts = header.split(ANCESTOR, -1);
    boolean kin = parts.length > 1 && List.of(named.split(" ~?", -1)).contains(parts[1]);
    List<String> numbers = List.of(named.split(ANCESTOR, -1)[0].split(" ", -1));
    boolean isReplaced =
        replaces.isEmpty() || replaces.stream().map(Long::toHexString).anyMatch(numbers::contains);
    return kin && isReplaced ? new ClusterName(parts[0]) : UNKNOWN;
  }

  /** Refuses a request that names another cluster. */
  void require(@Nullable String named) {
    if (!accepts(named)) {
      throw equals(UNKNOWN)
          ? new TidemarkException(ErrorCode.UNAVAILABLE, "this node has yet to join its cluster")
          : new TidemarkException(
              ErrorCode.WRONG_CLUSTER, "this node is not of the cluster that the request names");
    }
  }

  private boolean accepts(@Nullable String named) {
    if (named == null || named.equals(header)) {
      return true;
    }
    List<String> own = List.of(header.split(ANCESTOR, -1)[0].split(" ", -1));
    return !equals(UNKNOWN) && Arrays.stream(named.split(" ", -1)).anyMatch(own::contains);
  }
}
