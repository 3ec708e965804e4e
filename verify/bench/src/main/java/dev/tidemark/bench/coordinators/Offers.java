package dev.tidemark.bench.coordinators;

import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Served;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads from one node's commands what it is offered as an entry, for {@link Freshness}. */
final class Offers {
  private final String node;
  private final Stage stage;

  /** The base of the last route that it was offered, for each collection that it is an entry of. */
  private final Map<String, Long> bases = new HashMap<>();

  Offers(String node, Stage stage) {
    this.node = node;
    this.stage = stage;
  }

  void note(ToPeer.Command command) {
    command.released().forEach(this::withdraw);
    command.assignments().forEach(this::note);
    for (TailNews news : command.tails()) {
      if (news instanceof TailNews.Promoted(String collection, Served served)) {
        lengthen(collection, served);
      }
    }
  }

  private void note(Assignment assignment) {
    String collection = assignment.collection();
    Served served = assignment.served();
    if (!assignment.entry()) {
      withdraw(collection);
    } else if (assignment.offer() != null) {
      bases.put(collection, assignment.offer().version());
      stage.shop(collection).freshness().offered(node, served == null ? 0 : served.through());
    } else if (!assignment.unreached()) {
      lengthen(collection, served);
    }
  }

  private void lengthen(String collection, @Nullable Served served) {
    Long base = bases.get(collection);
    if (served != null && base != null && base == served.base()) {
      stage.shop(collection).freshness().offered(node, served.through());
    }
  }

  private void withdraw(String collection) {
    if (bases.remove(collection) != null) {
      stage.shop(collection).freshness().withdrawn(node);
    }
  }
}
