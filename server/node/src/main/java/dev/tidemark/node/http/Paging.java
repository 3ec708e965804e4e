package dev.tidemark.node.http;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.core.protocol.NamePage;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The query string of a listing of collections, and the page that it asks for. */
record Paging(String prefix, String after, int limit, Grant grant) {

  private static final List<String> KEYS = List.of("prefix", "cursor", "limit");

  /** {@code cursor} is null on the last. */
  record Page<T>(List<T> items, @Nullable String cursor) {}

  static Paging of(Request request, int defaultLimit) {
    Map<String, String> given = parameters(request.target());
    String limit = given.getOrDefault("limit", Integer.toString(defaultLimit));
    if (!limit.matches("[1-9][0-9]{0,8}") || Integer.parseInt(limit) > Limits.MAX_LISTED) {
      throw Checks.bad(
          "limit is from 1 to %d, not %s".formatted(Limits.MAX_LISTED, Checks.quote(limit)));
    }
    return new Paging(
        given.getOrDefault("prefix", ""),
        given.getOrDefault("cursor", ""),
        Integer.parseInt(limit),
        request.grant());
  }

  private static Map<String, String> parameters(String target) {
    Map<String, List<String>> all;
    try {
      all = new QueryStringDecoder(target).parameters();
    } catch (IllegalArgumentException _) {
      throw Checks.bad("the query string has a bad escape");
    }
    var given = new HashMap<String, String>();
    all.forEach(
        (key, values) -> {
          if (!KEYS.contains(key)) {
            throw Checks.bad(
                "this call takes %s, not %s".formatted(String.join(", ", KEYS), Checks.quote(key)));
          } else if (values.size() > 1) {
            throw Checks.bad(key + " is given more than once");
          }
          given.put(key, values.getFirst());
        });
    return given;
  }

  /** What to ask of each cell. One more than a page shows whether another follows. */
  NamePage ofEachCell() {
    return new NamePage(prefix, after, limit + 1, grant.collections());
  }

  /** Merges the cells' answers. Two cells that have one name are both on the same page. */
  <T> Page<T> cut(Stream<T> ofCells, Function<T, String> name) {
    List<T> all =
        ofCells
            .filter(each -> grant.covers(name.apply(each)))
            .sorted(Comparator.comparing(name))
            .toList();
    if (all.size() <= limit) {
      return new Page<>(all, null);
    }
    String last = name.apply(all.get(limit - 1));
    return new Page<>(
        all.stream().takeWhile(each -> name.apply(each).compareTo(last) <= 0).toList(), last);
  }
}
