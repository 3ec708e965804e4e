package dev.tidemark.core.planner.state;

import dev.tidemark.model.DefinitionParts;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.NameScope;
import java.util.List;

/** What the collections and drafts in one {@link NameScope} take of the {@link CatalogHeap}. */
final class TenantUse {
  private final List<String> scope;
  private final DefinitionParts definitions = new DefinitionParts();
  private long collections;

  TenantUse(List<String> scope) {
    this.scope = scope;
  }

  void add(String name, List<Object> parts) {
    if (NameScope.covers(scope, DraftName.owner(name))) {
      definitions.hold(parts);
      collections++;
    }
  }

  void remove(String name, List<Object> parts) {
    if (NameScope.covers(scope, DraftName.owner(name))) {
      definitions.release(parts);
      collections--;
    }
  }

  long collections() {
    return collections;
  }

  long definitionBytes() {
    return definitions.bytes();
  }
}
