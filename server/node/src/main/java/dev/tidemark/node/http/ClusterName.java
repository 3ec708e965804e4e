package dev.tidemark.node.http;

import dev.tidemark.api.Headers;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Wire;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells clients that its cluster is called, so that an address which has passed to
 * another cluster takes none of their calls.
 *
 * <p>A name lists the {@linkplain Cells#serviceOf service's identity} and the group numbers of the
 * node's cell and of the first cell. Two names mean the same service if they have a number in
 * common. The group numbers keep the clients of a cell that has yet to join or to inherit, and are
 * all that a node of 0.6.0 goes by.
 *
 * @param header empty until the node has learnt its cluster
 */
public record ClusterName(String header) {
  public static final ClusterName UNKNOWN = new ClusterName("");

  public static ClusterName of(long cluster, long service, @Nullable Cells cells) {
    if (cluster == Wire.NO_CLUSTER) {
      return UNKNOWN;
    }
    // A restored first cell's own list may still have the number of the cluster that it replaced.
    long first =
        cells == null || cells.self().isFirst() ? cluster : cells.firstCoordinators().group();
    return new ClusterName(
        Stream.of(service, first, cluster)
            .filter(number -> number != Wire.NO_CLUSTER)
            .distinct()
            .map(Long::toHexString)
            .collect(Collectors.joining(" ")));
  }

  /** What a reply says of this cluster. A client adopts it, so a stranger is told nothing. */
  ClusterName inReplyTo(HttpRequest head) {
    return head.decoderResult().isSuccess() && accepts(head.headers().get(Headers.CLUSTER))
        ? this
        : UNKNOWN;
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
    return named == null
        || named.equals(header)
        || (!equals(UNKNOWN) && !Collections.disjoint(numbers(header), numbers(named)));
  }

  private static List<String> numbers(String name) {
    return List.of(name.split(" ", -1));
  }
}
