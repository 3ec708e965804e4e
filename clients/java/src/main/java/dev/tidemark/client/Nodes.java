package dev.tidemark.client;

import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a client was given or has learnt of, and the choice among them.
 *
 * <p>An address may pass to another cluster, so each request names the cluster that answered first.
 *
 * <p>The token goes to an address that the client has learnt only after that has named the cluster.
 */
final class Nodes implements AutoCloseable {
  private final Map<String, Node> byUrl = new ConcurrentHashMap<>();
  private final List<Node> all = new CopyOnWriteArrayList<>();
  private final @Nullable SSLContext tls;
  private final String scheme;
  private final AtomicReference<@Nullable String> cluster = new AtomicReference<>();

  Nodes(List<URI> seeds, @Nullable SSLContext tls) {
    this.tls = tls;
    this.scheme = tls == null ? "http://" : "https://";
    seeds.forEach(seed -> node(scheme + seed.getRawAuthority(), false));
  }

  ApiReply exchange(Node node, ApiRequest request, long deadline)
      throws IOException, InterruptedException {
    String named = cluster.get();
    ApiReply reply = node.exchange(request.meantFor(named), deadline);
    if (reply.isFromStranger()) {
      if (node.learnt && byUrl.values().remove(node)) {
        all.remove(node);
        node.forget();
      }
    } else if (reply.cluster() != null && !reply.cluster().equals(named)) {
      cluster.compareAndSet(named, reply.cluster());
    }
    return reply;
  }

  /** The nodes of an entries header. A client on TLS is never talked into leaving it. */
  List<Node> learn(String entries) {
    return Arrays.stream(entries.split(" "))
        .filter(url -> url.startsWith(scheme))
        .map(url -> node(url, true))
        .toList();
  }

  private Node node(String url, boolean learnt) {
    return byUrl.computeIfAbsent(
        url,
        _ -> {
          var node = new Node(URI.create(url), tls, learnt);
          all.add(node);
          return node;
        });
  }

  /**
   * A node outside {@code excluded}: a healthy preferred one, or any healthy one, or any. Nodes
   * fall silent a zone at a time, so a second choice is by preference one that has answered some
   * call since {@code lastTry}.
   */
  @Nullable Node choose(List<Node> preferred, Collection<Node> excluded, long lastTry) {
    long now = System.nanoTime();
    Predicate<Node> healthy = node -> !node.avoided(now) && !excluded.contains(node);
    Node node = lessBusyOfTwo(preferred, healthy);
    if (node == null && !excluded.isEmpty()) {
      node = lessBusyOfTwo(all, healthy.and(other -> !other.silentSince(lastTry)));
    }
    if (node == null) {
      node = lessBusyOfTwo(all, healthy);
    }
    return node != null ? node : lessBusyOfTwo(all, other -> !excluded.contains(other));
  }

  private static @Nullable Node lessBusyOfTwo(List<Node> nodes, Predicate<Node> eligible) {
    int size = nodes.size();
    int start = size == 0 ? 0 : ThreadLocalRandom.current().nextInt(size);
    Node first = null;
    for (int i = 0; i < size; i++) {
      Node node = nodes.get((start + i) % size);
      if (eligible.test(node)) {
        if (first != null) {
          return node.inFlight() < first.inFlight() ? node : first;
        }
        first = node;
      }
    }
    return first;
  }

  @Override
  public void close() {
    all.forEach(Node::close);
  }
}
