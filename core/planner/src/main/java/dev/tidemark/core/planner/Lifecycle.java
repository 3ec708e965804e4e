package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.placement.Allocator;
import dev.tidemark.core.planner.residency.Wakes;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.session.Sessions;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.status.Listings;
import dev.tidemark.core.planner.status.Statuses;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, redefines and drops collections, and drains and forgets nodes. */
final class Lifecycle {
  private static final long SEARCHABLE_MS = 10_000;

  /** How long a collection's expected size is believed. */
  private static final long EXPECTATION_MS = 15 * 60_000;

  private record Creation(
      CollectionRuntime runtime, long at, Runnable done, Consumer<TidemarkException> failed) {}

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Ledgers ledgers;
  private final Allocator allocator;
  private final Sessions sessions;
  private final Statuses statuses;
  private final Listings listings;
  private final Wakes wakes;
  private final List<Creation> creations = new ArrayList<>();

  Lifecycle(
      PlannerState planner,
      Runtimes runtimes,
      Ledgers ledgers,
      Allocator allocator,
      Sessions sessions,
      Statuses statuses,
      Listings listings,
      Wakes wakes) {
    this.wakes = wakes;
    this.planner = planner;
    this.runtimes = runtimes;
    this.ledgers = ledgers;
    this.allocator = allocator;
    this.sessions = sessions;
    this.statuses = statuses;
    this.listings = listings;
  }

  CollectionRuntime create(CollectionSpec spec, long expectedBytes) {
    CollectionRuntime existing = runtimes.find(spec.name()).orElse(null);
    if (existing != null) {
      CollectionSpec has = existing.state().spec();
      if (has.shards() != spec.shards()
          || !Set.copyOf(has.fields()).equals(Set.copyOf(spec.fields()))) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "collection " + spec.name() + " exists with other shards or fields");
      }
      if (spec.residency() != null) {
        wakes.setResidency(existing, spec.residency());
      }
      return setCopies(existing, spec.copies());
    }
    if (planner.nodes().stream().noneMatch(NodeState::isOpen)) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE, "no query node is up to hold the collection");
    }
    planner.heap().admitNew(spec);
    planner.record(new CatalogRecord.Created(Breaks.inherited(planner.catalog(), spec)));
    CollectionRuntime runtime = runtimes.add(spec.name());
    runtime.footprint().expect(expectedBytes, EXPECTATION_MS);
    allocator.hurry(runtime);
    return runtime;
  }

  void whenSearchable(
      CollectionRuntime runtime, Runnable done, Consumer<TidemarkException> failed) {
    creations.add(new Creation(runtime, planner.now(), done, failed));
  }

  CollectionRuntime setCopies(CollectionRuntime runtime, int copies) {
    if (copies < 1) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, "copies must be at least 1");
    }
    if (copies != runtime.state().spec().copies()) {
      allocator.hurry(runtime);
      redefine(runtime, runtime.state().spec().withCopies(copies));
    }
    return runtime;
  }

  CollectionRuntime setQuota(CollectionRuntime runtime, @Nullable Long bytes) {
    redefine(runtime, runtime.state().spec().withQuota(bytes));
    return runtime;
  }

  CollectionRuntime setIndex(CollectionRuntime runtime, String field, IndexSettings settings) {
    runtime.jobs().flushes().want(); // Its copies would have to build the whole tail again.

    requireNoOpening(runtime);
    IndexSettings old = runtime.state().spec().indexes().get(field);
    if (old == null || old.getClass() != settings.getClass()) {
      throw new TidemarkException(
          ErrorCode.BAD_REQUEST, "field " + field + " has no index that takes these settings");
    }
    CollectionSpec spec = runtime.state().spec().withIndex(field, settings);
    runtime.writes().admitSettings(spec.indexes());
    redefine(runtime, spec);
    return runtime;
  }

  CollectionRuntime addField(CollectionRuntime runtime, Call.AddField call) {
    requireNoOpening(runtime);
    // Such a draft may share its collection's segments, whose fields are known by their places.
    Draft draft = runtime.state().draft();
    if (draft != null && (draft.fromCurrent() || draft.follows())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "only a draft that began empty and does not follow can gain a field");
    }
    CollectionSpec spec = call.applyTo(runtime.state().spec());
    if (draft == null) {
      runtime.writes().admitFields(spec);
    }
    redefine(runtime, spec);
    runtime.accounts().book();
    return runtime;
  }

  CollectionRuntime setSynonyms(CollectionRuntime runtime, List<List<String>> groups) {
    CollectionSpec spec = runtime.state().spec().withSynonyms(groups);
    if (!groups.isEmpty() && !CollectionSpec.BUILT_IN_ENGINE.equals(spec.engine())) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, "only the built-in engine has synonyms");
    }
    runtime.writes().admitSynonyms(spec.synonyms());
    redefine(runtime, spec);
    runtime.accounts().book();
    return runtime;
  }

  CollectionRuntime addSynonyms(CollectionRuntime runtime, List<List<String>> groups) {
    List<List<String>> all =
        Stream.concat(runtime.state().spec().synonyms().stream(), groups.stream())
            .distinct()
            .toList();
    CollectionSpec.checkSynonyms(all);
    return setSynonyms(runtime, all);
  }

  CollectionRuntime nameEngine(CollectionRuntime runtime, Call.NameEngine call) {
    CollectionSpec spec = runtime.state().spec();
    if (spec.engine() == null && spec.id() == call.collectionId()) {
      redefine(runtime, spec.withEngine(call.engine()));
    }
    return runtime;
  }

  /** The edition brings its own fields and indexes, which would silently undo the call. */
  private static void requireNoOpening(CollectionRuntime runtime) {
    if (runtime.state().opening() != null) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE, "a publish or rollback of " + runtime.name() + " is being loaded");
    }
  }

  private void redefine(CollectionRuntime runtime, CollectionSpec spec) {
    planner.heap().admitDefinition(runtime.state().spec(), spec);
    runtime.replicas().record(new CatalogRecord.Redefined(runtime.name(), spec));
    runtime.replicas().wake();
  }

  CollectionRuntime compactAll(CollectionRuntime runtime) {
    runtime.replicas().state().spec().requireBuiltIn();
    runtime.replicas().record(new CatalogRecord.RewriteOrdered(runtime.name()));
    runtime.replicas().wake();
    return runtime;
  }

  /** Keeps nothing of it. */
  CollectionStatus drop(CollectionRuntime runtime) {
    return drop(runtime, 0);
  }

  /** Returns the collection's last status. See {@link CatalogRecord.Dropped}. */
  CollectionStatus drop(CollectionRuntime runtime, long keptUntil) {
    planner.catalog().draftsOf(runtime.name()).forEach(draft -> drop(runtimes.get(draft)));
    CollectionStatus last = statuses.status(runtime);
    runtime.replicas().record(new CatalogRecord.Dropped(runtime.name(), keptUntil));
    sessions.dropped(runtime);
    runtimes.remove(runtime);
    allocator.forget(runtime);
    wakes.forget(runtime);
    listings.changed(runtime);
    return last;
  }

  void drain(NodeState node, boolean draining) {
    planner.record(new CatalogRecord.NodeSet(new Registration(node.info(), draining, 0)));
    ledgers.wakeRoom().plan();
  }

  void forget(NodeState node) {
    if (node.isLive() || !node.replicas().isEmpty()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "node " + node.id() + " is up or still has copies; drain it and stop it first");
    }
    planner.record(new CatalogRecord.NodeForgotten(node.id()));
    sessions.forget(node);
    ledgers.forget(node);
  }

  void answerCreations() {
    creations.removeIf(this::answer);
  }

  private boolean answer(Creation creation) {
    CollectionRuntime runtime = creation.runtime();
    boolean dropped = runtime.replicas().isDropped();
    if (!dropped && (runtime.state().isAsleep() || runtime.isSearchableThrough(0))) {
      creation.done().run();
    } else if (dropped || planner.now() - creation.at() > SEARCHABLE_MS) {
      creation
          .failed()
          .accept(
              new TidemarkException(
                  ErrorCode.UNAVAILABLE,
                  "collection " + runtime.name() + " cannot be searched yet"));
    } else {
      return false;
    }
    return true;
  }
}
