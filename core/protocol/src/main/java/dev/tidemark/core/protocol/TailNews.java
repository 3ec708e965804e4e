package dev.tidemark.core.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.util.List;

/**
 * What a node is told of a collection's tail. A command's news follows its assignments. It has only
 * entries that the log has committed, so a number names the same write under every leader.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface TailNews {
  String collection();

  /**
   * Has the node discard all that lies past the length that it knows to be in service, as it also
   * does in a new session. It is then sent the entries of {@code shards}, and reports under {@code
   * feed}.
   */
  record Begin(String collection, long feed, ShardSet shards) implements TailNews {}

  /**
   * All that its shards have above {@code after}, up to {@code through}.
   *
   * @param counted whether it is to report their rows at once
   */
  record Entries(
      String collection, long after, long through, List<TailEntry> entries, boolean counted)
      implements TailNews {}

  /** A longer tail is in service. */
  record Promoted(String collection, Served served) implements TailNews {}
}
