package dev.tidemark.node.http;

import dev.tidemark.api.Checks;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NameScope;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one token allows.
 *
 * @param name says whose it is, to the operator
 * @param collections names, each of which may end in {@code *}. Calls about the cluster itself need
 *     a lone {@code *}.
 * @param requestsPerSecond its limit on each node, or 0 for none
 */
public record Grant(
    String name, AccessLevel role, List<String> collections, int requestsPerSecond) {
  static final Grant EVERYTHING = new Grant("anyone", AccessLevel.ADMIN, List.of("*"), 0);

  public Grant {
    if (name == null
        || name.isBlank()
        || role == null
        || collections == null
        || collections.isEmpty()
        || requestsPerSecond < 0) {
      throw Checks.bad(
          "a token needs a name, a role, collections, and a rate that is not negative");
    }
    collections = List.copyOf(collections);
    for (String scope : collections) {
      if (!scope.equals("*")) {
        Checks.collectionName(scope.endsWith("*") ? scope.substring(0, scope.length() - 1) : scope);
      }
    }
  }

  boolean coversAll() {
    return collections.contains("*");
  }

  boolean covers(String collection) {
    return NameScope.covers(collections, collection);
  }

  void check(Access access, @Nullable String collection) {
    if (!role.allows(access)) {
      throw forbidden("a token with the role " + role + " cannot make this call");
    }
    if (access.clusterWide() && !coversAll()) {
      throw forbidden("this call needs a token for all collections");
    }
    if (collection != null && !covers(collection)) {
      throw forbidden("this token is not for the collection " + Checks.quote(collection));
    }
  }

  private static TidemarkException forbidden(String message) {
    return new TidemarkException(ErrorCode.FORBIDDEN, message);
  }
}
