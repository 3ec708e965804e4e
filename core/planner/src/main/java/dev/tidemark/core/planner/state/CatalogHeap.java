package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Sources;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DefinitionParts;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Charges what calls add to the catalog for good, or until a worker builds it: collections, their
 * definitions and sources, and the small writes that drafts and checkpoints copy from a tail. The
 * catalog is on every coordinator's heap, and is read again at each start, so one that outgrew the
 * heap would stop the cell for good ({@code HeapSharesTest}).
 *
 * <p>Charges are read from the collections' states, so no door can forget to book or free one. A
 * record only marks its collection, which is weighed when a call next asks for room. Nothing that
 * the catalog already has is ever refused.
 */
public final class CatalogHeap {
  /** The last part in so many of the room for definitions is kept for small ones. */
  private static final int SMALL_SHARE = 4;

  private static final long SMALL_BYTES = 8 << 10;

  /** A tenant may have so many times what it leaves free of a room. */
  private static final int TENANT_SHARE = 15;

  private static final int REMEMBERED_TENANTS = 64;

  /** What a source's position and mark take, under the longest name. */
  private static final long SOURCE_BYTES = 512;

  /** So many sources are part of what every collection is taken to need. */
  private static final int OWN_SOURCES = 8;

  /**
   * What one collection or draft holds.
   *
   * @param unbuilt the lines in its checkpoints and its changes since the fork, which workers will
   *     take to the store
   * @param start the lines that it began with, if it is a draft. It keeps those until it goes.
   * @param followed the lines that it has taken from its collection, and has yet to convert
   * @param sources what those take that are past its {@link #OWN_SOURCES}
   */
  private record Account(
      List<Object> parts, long unbuilt, long start, long followed, long sources) {
    static final Account NONE = new Account(List.of(), 0, 0, 0, 0);
  }

  private final Catalog catalog;
  private final PlannerSettings settings;
  private final Map<String, Account> accounts = new HashMap<>();
  private final DefinitionParts definitions = new DefinitionParts();
  private Set<String> changed = new HashSet<>();
  private long unbuilt;
  private long starts;
  private long followed;
  private long sources;

  /** The tenants that have lately asked for nearly full rooms, oldest first. */
  private final SequencedMap<List<String>, TenantUse> tenants = new LinkedHashMap<>();

  /** The scope of the call that is being carried out. It is empty for an operator's. */
  private List<String> caller = List.of();

  CatalogHeap(Catalog catalog, PlannerSettings settings) {
    this.catalog = catalog;
    this.settings = settings;
    catalog.collections().forEach(state -> changed.add(state.spec().name()));
  }

  void recorded(CatalogRecord record) {
    switch (record) {
      case CatalogRecord.Dropped r -> book(r.collection());
      case CatalogRecord.OfTail _ -> {}
      case CatalogRecord.OfCollection r -> changed.add(r.collection());
      case CatalogRecord.Created r -> changed.add(r.spec().name());
      case CatalogRecord.Drafted r -> changed.add(r.spec().name());
      case CatalogRecord.Staged r -> changed.add(r.name());
      case CatalogRecord.CollectionRestored r -> changed.add(r.state().spec().name());
      default -> {}
    }
  }

  /** Carries out a call whose access token has this scope. */
  public void forTenant(List<String> scope, Runnable call) {
    List<String> outer = caller;
    caller = scope;
    try {
      call.run();
    } finally {
      caller = outer;
    }
  }

  /**
   * A tenant that could create any number of collections took all the room, and nobody else could
   * create one or add a field ({@code HeapSharesTest}).
   */
  private void requireTenantsShare(ToLongFunction<TenantUse> kind, long taken, long free) {
    if (!caller.isEmpty()
        && taken > TENANT_SHARE * free
        && kind.applyAsLong(useOfCaller()) > TENANT_SHARE * free) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "the collections of this access token have their share of the coordinators' room for collections and definitions; drop some, or give every coordinator a larger heap");
    }
  }

  private TenantUse useOfCaller() {
    bookChanged();
    TenantUse known = tenants.remove(caller);
    TenantUse use = known == null ? new TenantUse(caller) : known;
    if (known == null) {
      accounts.forEach((name, account) -> use.add(name, account.parts()));
    }
    if (tenants.size() == REMEMBERED_TENANTS) {
      tenants.pollFirstEntry();
    }
    tenants.put(caller, use);
    return use;
  }

  /** Refuses a new collection or draft for which there is no room. */
  public void admitNew(CollectionSpec spec) {
    if (catalog.collections().size() >= settings.collections()) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "the coordinators have room for %d collections and drafts; drop some, add a cell, or give every coordinator a larger heap"
              .formatted(settings.collections()));
    }
    int taken = catalog.collections().size();
    requireTenantsShare(TenantUse::collections, taken, settings.collections() - taken - 1);
    admitParts(spec, List.of());
  }

  /** Refuses a definition that takes more than the one that it replaces, and does not fit. */
  public void admitDefinition(CollectionSpec old, CollectionSpec wanted) {
    var replaced = new ArrayList<>(DefinitionParts.of(old));
    replaced.removeAll(DefinitionParts.of(wanted));
    admitParts(wanted, replaced);
  }

  private void admitParts(CollectionSpec wanted, List<Object> replaced) {
    bookChanged();
    long growth = definitions.addedBy(DefinitionParts.of(wanted)) - definitions.freedBy(replaced);
    long room = settings.definitionBytes();
    if (definitions.addedBy(DefinitionParts.of(wanted)) > SMALL_BYTES) {
      room -= room / SMALL_SHARE;
    }

    long lack = definitions.bytes() + growth - room;
    if (growth > 0 && lack > 0) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "the coordinators lack %d bytes for the fields, settings and synonyms of %s; shorten or drop others, or give every coordinator a larger heap"
              .formatted(lack, wanted.name()));
    }
    if (growth > 0) {
      requireTenantsShare(TenantUse::definitionBytes, definitions.bytes(), -lack);
    }
  }

  /** Refuses writes that name a new source for which there is no room. Positions never expire. */
  public void admitSources(CollectionState state, List<Call.Write> writes) {
    int more = 0;
    for (Call.Write write : writes) {
      SourcePosition position = write.source();
      more += position == null || state.sources().containsKey(position.source()) ? 0 : 1;
    }
    long growth = more == 0 ? 0 : sourceBytes(state, more) - sourceBytes(state, 0);
    if (growth == 0) {
      return;
    }
    bookChanged();
    if (!Shares.allows(sourceBytes(state, more), sources + growth, settings.copiedBytes())) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "the coordinators have no room for another source of %s; use fewer sources, or give every coordinator a larger heap"
              .formatted(state.spec().name()));
    }
    changed.add(state.spec().name()); // The record of a small write marks nothing.
  }

  private static long sourceBytes(CollectionState state, int more) {
    return SOURCE_BYTES
        * Math.max(0, Sources.positions(state.sources()).size() + more - OWN_SOURCES);
  }

  /** Whether a publish or rollback may move the collection's tail into a checkpoint. */
  public boolean hasRoomToKeepTail(CollectionState state) {
    bookChanged();
    return fitsTail(state, Account::unbuilt, unbuilt, settings.checkpointBytes());
  }

  /** Whether a draft may begin with the collection's tail. */
  public boolean hasRoomToForkTail(CollectionState state) {
    bookChanged();
    return catalog.tailBytesWithCopies() + state.tail().log().heapBytes() <= settings.tailBytes()
        && fitsTail(state, Account::start, starts, settings.copiedBytes());
  }

  /**
   * Whether a draft may take so many more bytes of its collection's lines. Blocked drafts keep
   * their part until they are discarded, so they stop at half of the room. The other half is for
   * those whose workers are merely behind.
   */
  public boolean hasRoomToFollow(CollectionState draft, long bytes, boolean blocked) {
    bookChanged();
    long own = accounts.getOrDefault(draft.spec().name(), Account.NONE).followed();
    long most = settings.copiedBytes();
    return own + bytes <= most
        && Shares.allows(own + bytes, followed + bytes, (blocked ? 2 : 4) * most);
  }

  private boolean fitsTail(
      CollectionState state, ToLongFunction<Account> kind, long taken, long room) {
    String name = state.spec().name();
    long tail = state.tail().log().heapBytes();
    long own =
        Stream.concat(Stream.of(name), catalog.draftsOf(name).stream())
            .map(each -> accounts.getOrDefault(each, Account.NONE))
            .mapToLong(kind)
            .sum();
    return tail == 0 || Shares.allows(own + tail, taken + tail, room);
  }

  private void bookChanged() {
    changed.forEach(this::book);
    changed = new HashSet<>();
  }

  private void book(String name) {
    boolean existed = accounts.containsKey(name);
    Account old = Objects.requireNonNullElse(accounts.remove(name), Account.NONE);
    catalog.collection(name).ifPresent(state -> accounts.put(name, weigh(state)));
    Account now = accounts.getOrDefault(name, Account.NONE);

    definitions.hold(now.parts());
    definitions.release(old.parts());
    unbuilt += now.unbuilt() - old.unbuilt();
    starts += now.start() - old.start();
    followed += now.followed() - old.followed();
    sources += now.sources() - old.sources();
    for (TenantUse tenant : tenants.values()) {
      if (accounts.containsKey(name)) {
        tenant.add(name, now.parts());
      }
      if (existed) {
        tenant.remove(name, old.parts());
      }
    }
  }

  private static Account weigh(CollectionState state) {
    return new Account(
        partsOf(state),
        state.checkpoints().stream().mapToLong(each -> cutBytes(each.rows())).sum()
            + state.sinceFork().map(ChangesSinceFork::loggedBytes).orElse(0L),
        state.sinceFork().map(each -> cutBytes(each.start())).orElse(0L),
        state.draft() == null ? 0 : waitingCutBytes(state),
        sourceBytes(state, 0));
  }

  private static long waitingCutBytes(CollectionState draft) {
    long bytes = 0;
    for (Waiting change : draft.waiting()) {
      if (change instanceof Waiting.Seal seal
          && seal.transfer() != null
          && seal.transfer().kind() != Transfer.Kind.COPY) {
        bytes += seal.pieces().stream().mapToLong(piece -> piece.content().loggedBytes()).sum();
      }
    }
    return bytes;
  }

  private static long cutBytes(SavedRows rows) {
    return rows.hasCut() ? rows.pieces().getLast().content().loggedBytes() : 0;
  }

  /** Each once. Its checkpoints' definitions are charged with the checkpoints. */
  private static List<Object> partsOf(CollectionState state) {
    Set<Object> parts = Collections.newSetFromMap(new IdentityHashMap<>());
    parts.addAll(DefinitionParts.of(state.spec()));
    for (Version version : List.of(state.current(), state.newest())) {
      if (version.definition() != null) {
        parts.addAll(DefinitionParts.of(version.definition()));
      }
    }
    for (Waiting change : state.waiting()) {
      if (change instanceof Waiting.Seal seal && seal.transfer() != null) {
        parts.addAll(DefinitionParts.of(seal.transfer().spec()));
      }
    }
    state.sinceFork().stream()
        .flatMap(each -> Stream.of(each.start().spec(), each.source(), each.taken()))
        .forEach(spec -> parts.addAll(DefinitionParts.of(spec)));
    return List.copyOf(parts);
  }
}
