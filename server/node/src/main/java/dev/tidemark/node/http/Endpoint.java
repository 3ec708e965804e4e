package dev.tidemark.node.http;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One call of the interface.
 *
 * @param name its operation in the OpenAPI file, and its label in the metrics
 * @param path its segments, with variables in braces
 */
record Endpoint(
    String name,
    HttpMethod method,
    List<String> path,
    Access access,
    Function<Request, CompletableFuture<Reply>> handler) {

  /** From a line such as {@code GET /v1/nodes}. */
  static Endpoint of(
      String name,
      String line,
      Access access,
      Function<Request, CompletableFuture<Reply>> handler) {
    return withBody(
        name,
        line,
        access,
        line.startsWith("DELETE ") ? handler.compose(Request::withoutKeys) : handler);
  }

  /** The same, for a handler that checks its own body even if it is a {@code DELETE}. */
  static Endpoint withBody(
      String name,
      String line,
      Access access,
      Function<Request, CompletableFuture<Reply>> handler) {
    int space = line.indexOf(' ');
    HttpMethod method = HttpMethod.valueOf(line.substring(0, space));
    return new Endpoint(
        name, method, List.of(segments(line.substring(space + 1))), access, handler);
  }

  static String[] segments(String path) {
    return path.split("/", -1);
  }

  boolean matches(String[] segments) {
    if (segments.length != path.size()) {
      return false;
    }
    for (int i = segments.length - 1; i >= 0; i--) {
      if (isVariable(i) ? segments[i].isEmpty() : !path.get(i).equals(segments[i])) {
        return false;
      }
    }
    return true;
  }

  List<String> variables(String[] segments) {
    var values = new ArrayList<String>(2);
    for (int i = 0; i < segments.length; i++) {
      if (isVariable(i)) {
        try {
          values.add(QueryStringDecoder.decodeComponent(segments[i].replace("+", "%2B")));
        } catch (IllegalArgumentException e) {
          throw Checks.bad("the path has a bad escape in " + Checks.quote(segments[i]));
        }
      }
    }
    return values;
  }

  boolean aboutCollection() {
    return path.contains("{collection}");
  }

  boolean aboutDraft() {
    return path.contains("{draft}");
  }

  /** The same call for a draft. */
  Endpoint ofDraft() {
    var longer = new ArrayList<>(path);
    longer.addAll(path.indexOf("{collection}") + 1, List.of("drafts", "{draft}"));
    return new Endpoint("draft_" + name, method, longer, access, handler);
  }

  /** Whether its body counts among the writes under way. */
  boolean saves() {
    return access == Access.WRITE && method.equals(HttpMethod.POST);
  }

  /** Whether it lists collections, and so takes the query string of {@link Paging}. */
  boolean isPaged() {
    return access == Access.STATUS && !aboutCollection();
  }

  boolean takesRows() {
    return saves() && path.getLast().equals("rows");
  }

  int maxBodyBytes() {
    if (takesRows() || (saves() && path.getLast().equals("changes"))) {
      return Limits.MAX_WRITE_BYTES;
    }
    return access == Access.OPEN ? 0 : Limits.MAX_REQUEST_BYTES;
  }

  boolean changes() {
    return access != Access.SEARCH && !method.equals(HttpMethod.GET);
  }

  private boolean isVariable(int index) {
    return path.get(index).startsWith("{");
  }
}
