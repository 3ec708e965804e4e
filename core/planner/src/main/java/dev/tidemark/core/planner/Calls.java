package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.calls.CallCharge;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.planner.cells.Membership;
import dev.tidemark.core.planner.cells.Registrar;
import dev.tidemark.core.planner.draft.Drafts;
import dev.tidemark.core.planner.jobs.HeldFiles;
import dev.tidemark.core.planner.residency.Wakes;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.DropGuard;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.status.CellView;
import dev.tidemark.core.planner.status.Listings;
import dev.tidemark.core.planner.status.Statuses;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.CollectionStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers calls. Every answer, even a refusal, waits until this planner is known still to lead. */
final class Calls {
  /** How many query nodes are asked whether they read the store that a worker writes. */
  private static final int READERS = 5;

  private int restamps;

  /** A position at which the catalog had its present stamp, or 0 until a worker first asks. */
  private long stampedBy;

  /** How many messages and answers may wait for the log. */
  private static final int MAX_HELD = 50_000;

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Lifecycle lifecycle;
  private final Statuses statuses;
  private final Listings listings;
  private final Submissions submissions;
  private final Membership membership;
  private final Registrar registrar;
  private final Drafts drafts;
  private final HeldFiles held;
  private final Appends appends;
  private final TailReads reads;
  private final Wakes wakes;

  Calls(
      PlannerState planner,
      Runtimes runtimes,
      Lifecycle lifecycle,
      Statuses statuses,
      Listings listings,
      Drafts drafts,
      Membership membership,
      HeldFiles held,
      Appends appends,
      TailReads reads,
      Wakes wakes) {
    this.wakes = wakes;
    this.appends = appends;
    this.reads = reads;
    this.held = held;
    this.planner = planner;
    this.drafts = drafts;
    this.runtimes = runtimes;
    this.lifecycle = lifecycle;
    this.statuses = statuses;
    this.listings = listings;
    this.submissions = new Submissions(planner, drafts.carryOver(), new WriteUploads());
    this.membership = membership;
    this.registrar = new Registrar(planner, membership);
  }

  <R> void handle(Call<R> call, Responder<R> responder) {
    if (!(call instanceof Call.Append write)
        || runtimes
            .find(write.collection())
            .filter(it -> appends.credit().holdsBack(it, write, () -> handleNow(call, responder)))
            .isEmpty()) {
      handleNow(call, responder);
    }
  }

  /** Takes up the writes that need wait for room no longer. */
  void advance() {
    appends.credit().grant();
  }

  private <R> void handleNow(Call<R> call, Responder<R> responder) {
    if (planner.output().heldCount() >= MAX_HELD) {
      responder.refuse(
          new TidemarkException(ErrorCode.OVERLOADED, "the coordinator's log is not keeping up"));
      return;
    }
    if (runtimes
        .find(Call.collectionOf(call))
        .filter(
            it ->
                drafts
                    .heldWrites()
                    .holdsBack(it, call, () -> handle(call, responder), responder::refuse))
        .isPresent()) {
      return;
    }
    drafts.feed().before(call, isRead(call));
    Consumer<Runnable> hold =
        isRead(call) ? planner.output()::answerRead : planner.output()::answer;
    Consumer<Object> reply =
        value -> hold.accept(() -> responder.reply(call.replyType().cast(value)));
    Consumer<TidemarkException> refuse = refusal -> hold.accept(() -> responder.refuse(refusal));
    // What fails once a call has been carried out, such as its listing, must not deny that it was.
    Consumer<TidemarkException> afterEffect = why -> refuse.accept(why.afterEffect());
    try {
      if (!(call instanceof Call.Guarded<R> guarded)) {
        carryOut(call, reply, refuse);
      } else if (guarded.call() instanceof Call.Steer) {
        planner
            .heap()
            .forTenant(guarded.scope(), () -> drafts.handle(guarded, new Outcome<>(reply, refuse)));
      } else if (isRepeat(guarded)) {
        answerRepeat(guarded.call(), reply, afterEffect);
      } else {
        if (guarded.call() instanceof Call.Drop drop) {
          drafts.requireRightToDiscard(drop);
          requireNoWriteSince(guarded.token(), drop.collection());
        }
        CatalogRecord.Called receipt = CallRules.receipt(planner.catalog(), guarded);
        CallCharge charge = CallCharge.admit(planner.catalog(), guarded, receipt);
        planner
            .heap()
            .forTenant(guarded.scope(), () -> carryOut(guarded.call(), reply, afterEffect));
        charge.book();
        planner.record(receipt);
      }
    } catch (TidemarkException refusal) {
      refuse.accept(refusal);
    }
  }

  /** The fresh token that a drop is given must be good for it, if nothing is written meanwhile. */
  private boolean isRepeat(Call.Guarded<?> guarded) {
    if (guarded.call() instanceof Call.Create create && create.home() != null) {
      membership.receive(create.spec().name(), create.home());
    }
    try {
      return CallRules.isRepeat(planner.catalog(), guarded);
    } catch (TidemarkException refusal) {
      WriteToken fresh = refusal.freshToken();
      if (guarded.call() instanceof Call.Drop drop
          && fresh != null
          && refusal.code() == ErrorCode.STALE_TOKEN) {
        drafts.requireRightToDiscard(drop);
        requireNoWriteSince(fresh, drop.collection());
      }
      throw refusal;
    }
  }

  private CollectionStatus drop(Call.Drop call) {
    CollectionRuntime runtime = runtimes.get(call.collection());
    return drafts
        .checkpoints()
        .ofDropped()
        .drop(runtime, call.discards(), keptUntil -> lifecycle.drop(runtime, keptUntil));
  }

  /** See {@link DropGuard}. */
  private void requireNoWriteSince(WriteToken token, String collection) {
    List<DropGuard> guards =
        Stream.concat(Stream.of(collection), planner.catalog().draftsOf(collection).stream())
            .map(name -> runtimes.get(name).dropGuard())
            .toList();
    if (guards.stream().anyMatch(guard -> guard.mayBeWrittenSince(token))) {
      guards.forEach(DropGuard::holdWrites);
      planner.record(CatalogRecord.Called.NEXT_REVISION);
      throw CallRules.stale(
          planner.catalog(), token, collection + " may have been written since this call began");
    }
  }

  /** Whether a call changes nothing, and frees no file that only a retired version had. */
  private static boolean isRead(Call<?> call) {
    return switch (call) {
      case Call.Status _,
          Call.Describe _,
          Call.Admit _,
          Call.Locate _,
          Call.Wake _,
          Call.WakeUsed _,
          Call.Confirm _,
          Call.ArePinsVoid _,
          Call.GetVersion _,
          Call.ListCollections _,
          Call.ListActive _,
          Call.ListUsage _,
          Call.ListDrafts _,
          Call.ListCheckpoints _,
          Call.ListNodes _,
          Call.ListStoppable _,
          Call.Cluster _,
          Call.InUse _,
          Call.LookUp _ ->
          true;
      case Call.Upgrade upgrade -> upgrade.equals(Call.Upgrade.STATUS);
      case Call.WhichStore(long proposed) -> proposed == 0;
      case Call.Restamp(long expected, long proposed) -> expected == proposed;
      default -> false;
    };
  }

  private void carryOut(Call<?> call, Consumer<Object> reply, Consumer<TidemarkException> refuse) {
    var outcome = new Outcome<>(reply, refuse);
    switch (call) {
      case Call.Status c ->
          listings.afterRollCall(() -> describe(runtimes.get(c.collection()), outcome), outcome);
      case Call.GetVersion c -> list(runtimes.get(c.collection()), c, outcome);
      case Call.ListCollections c -> listings.listCollections(c.page(), outcome);
      case Call.ListActive _ -> listings.list(CellView::activeSummaries, outcome);
      case Call.ListUsage c -> listings.listUsage(c.page(), outcome);
      case Call.Cluster _ -> listings.list(CellView::cluster, outcome);
      case Call.ListNodes _ -> listings.list(CellView::nodes, outcome);
      case Call.ListStoppable c -> listings.list(cell -> cell.stoppable(c.nodes()), outcome);
      case Call.Unused c ->
          planner
              .garbage()
              .judge(
                  planner.catalog(),
                  planner.uploads().withoutKept(c.files()).stream()
                      .filter(file -> !held.holds(file))
                      .toList(),
                  outcome::answer);
      case Call.InUse c ->
          planner.garbage().listUsed(planner.catalog(), c.collections(), outcome::answer);
      case Call.Drain c -> {
        lifecycle.drain(planner.node(c.node()), c.draining());
        listings.list(CellView::nodes, outcome);
      }
      case Call.Forget c -> {
        lifecycle.forget(planner.node(c.node()));
        listings.list(CellView::nodes, outcome);
      }
      case Call.Create create -> create(create, reply, refuse);
      case Call.Wake c -> wakes.handle(c, outcome);
      default -> reply.accept(answer(call));
    }
  }

  /** Says how things stand now, and changes nothing. */
  private void answerRepeat(
      Call<?> call, Consumer<Object> reply, Consumer<TidemarkException> refuse) {
    switch (call) {
      case Call.Create create -> {
        CollectionRuntime runtime = runtimes.get(create.spec().name());
        lifecycle.whenSearchable(runtime, () -> reply.accept(statuses.status(runtime)), refuse);
      }
      case Call.Drop drop -> reply.accept(CollectionStatus.dropped(drop.collection()));
      case Call.About about -> reply.accept(statuses.status(runtimes.get(about.collection())));
      case Call.OnNodes _ -> listings.list(CellView::nodes, new Outcome<>(reply, refuse));
      default -> reply.accept(membership.cells());
    }
  }

  private void create(
      Call.Create create, Consumer<Object> reply, Consumer<TidemarkException> refuse) {
    membership.cells().requireNoClash(create.spec().name());
    membership.admit(create.home());
    CollectionRuntime runtime = lifecycle.create(create.spec(), create.expectedBytes());
    lifecycle.whenSearchable(runtime, () -> reply.accept(statuses.status(runtime)), refuse);
  }

  /** A node that is told NOT_FOUND looks for the collection in another cell. */
  private Call.Fenced fence(Call.Fence call) {
    Fences.records(planner.catalog(), call).forEach(planner::record);
    var _ = runtimes.get(call.collection());
    return new Call.Fenced();
  }

  private long count(Call.ReportUsage report) {
    long last = planner.catalog().usage().lastReportOf(report.node());
    if (report.number() > last) {
      planner.record(new CatalogRecord.Searched(report.node(), report.number(), report.used()));
    }
    return Math.max(last, report.number());
  }

  private Call.Store store(long proposed) {
    if (proposed != 0 && planner.catalog().provenance().store() == 0) {
      planner.record(new CatalogRecord.StoreMarked(proposed));
    }
    return new Call.Store(
        planner.catalog().provenance().store(), planner.catalog().lastCollectionId() > 0);
  }

  private Call.Stamp restamp(Call.Restamp call) {
    if (call.proposed() != call.expected()
        && call.expected() == planner.catalog().provenance().stamp()) {
      planner.record(new CatalogRecord.StoreStamped(call.proposed()));
      stampedBy = planner.output().position();
    } else if (stampedBy == 0) {
      stampedBy = planner.output().position();
    }
    long stamp = planner.catalog().provenance().stamp();
    List<NodeState> live = planner.nodes().stream().filter(NodeState::isLive).toList();
    var nodes = new ArrayList<>(live.isEmpty() ? planner.nodes() : live);
    // Others each time, and far apart, or a rack without a store would be asked for ever.
    Collections.rotate(nodes, restamps++);
    int asked = Math.min(READERS, nodes.size());
    return new Call.Stamp(
        stamp,
        IntStream.range(0, asked)
            .mapToObj(i -> nodes.get(i * nodes.size() / asked).info().address())
            .toList(),
        planner.output().isWitnessed(stampedBy));
  }

  private void describe(CollectionRuntime runtime, Outcome<Object> outcome) {
    reads.whenCounted(runtime, () -> listings.describe(runtime, outcome), outcome.refused());
  }

  private void list(CollectionRuntime runtime, Call.GetVersion call, Outcome<Object> outcome) {
    boolean saved = call.version() == Call.GetVersion.SAVED;
    if (!saved
        && call.version() != Call.GetVersion.CURRENT
        && call.version() != runtime.replicas().served().version()) {
      outcome.done().accept(requireWhole(version(runtime.state(), call.version())));
      return;
    }
    long last = saved ? runtime.state().counters().change() : runtime.replicas().served().length();
    reads.whenFlushed(
        runtime,
        last,
        () -> {
          try {
            CollectionState state = runtime.state();
            outcome
                .done()
                .accept(
                    requireWhole(
                        saved
                            ? SavedRows.asVersion(state, last)
                            : version(state, state.current().number())));
          } catch (TidemarkException refusal) {
            outcome.refused().accept(refusal);
          }
        },
        outcome.refused());
  }

  private static Version version(CollectionState state, long number) {
    String name = state.spec().name();

    Version version =
        state
            .retained(number)
            .orElseThrow(
                () ->
                    new TidemarkException(
                        ErrorCode.NOT_FOUND,
                        "version " + number + " of " + name + " is not retained"));
    if (!state.isWhole(version)) {
      throw Route.notWhole(name);
    }
    return version;
  }

  /**
   * A pipeline would take its segments for all earlier writes, and drop a delete that one needs.
   */
  private static Version requireWhole(Version version) {
    if (version.tail().hasEntries()) {
      throw new TidemarkException(
          ErrorCode.BEHIND,
          "small writes are still on their way to the store; ask for current again");
    }
    return version;
  }

  private CollectionRuntime toRedefine(String collection) {
    return drafts.carryOver().redefining(runtimes.get(collection));
  }

  private Object answer(Call<?> call) {
    return switch (call) {
      case Call.Submit submit -> submissions.submit(runtimes.get(submit.collection()), submit);
      case Call.Append c -> appends.append(runtimes.get(c.collection()), c);
      case Call.Admit c -> {
        CallRules.requireUnsaved(planner.catalog(), c.collection(), c.write());
        yield submissions.admit(runtimes.get(c.collection()), c);
      }
      case Call.Fence c -> fence(c);
      case Call.OldestUpload _ -> planner.uploads().oldestEpoch();
      case Call.NameEngine c ->
          statuses.status(lifecycle.nameEngine(runtimes.get(c.collection()), c));
      case Call.Confirm confirm ->
          planner.feeder().floors().applyTo(confirm, planner.catalog().confirm(confirm));
      case Call.ArePinsVoid c -> planner.findNode(c.node()).map(NodeState::hasExpired).orElse(true);
      case Call.Status _,
          Call.GetVersion _,
          Call.Unused _,
          Call.InUse _,
          Call.ListCollections _,
          Call.ListActive _,
          Call.ListUsage _,
          Call.Cluster _,
          Call.ListNodes _,
          Call.ListStoppable _,
          Call.Drain _,
          Call.Forget _,
          Call.Create _,
          Call.Guarded<?> _,
          Call.Trace _,
          Call.Wake _,
          Call.ListSlow _,
          Call.CreateDraft _,
          Call.Publish _,
          Call.Rollback _,
          Call.SetCheckpoint _ ->
          throw new AssertionError("it is answered elsewhere");
      case Call.SetCopies c ->
          statuses.status(lifecycle.setCopies(runtimes.get(c.collection()), c.copies()));
      case Call.SetResidency c -> {
        wakes.setResidency(runtimes.get(c.collection()), c.residency());
        yield statuses.status(runtimes.get(c.collection()));
      }
      case Call.WakeUsed c -> {
        wakes.used(c);
        yield true;
      }
      case Call.SetQuota c ->
          statuses.status(lifecycle.setQuota(runtimes.get(c.collection()), c.bytes()));
      case Call.SetSynonyms c ->
          statuses.status(lifecycle.setSynonyms(runtimes.get(c.collection()), c.groups()));
      case Call.AddSynonyms c ->
          statuses.status(lifecycle.addSynonyms(runtimes.get(c.collection()), c.groups()));
      case Call.SetIndex c ->
          statuses.status(lifecycle.setIndex(toRedefine(c.collection()), c.field(), c.settings()));
      case Call.AddField c -> statuses.status(lifecycle.addField(toRedefine(c.collection()), c));
      case Call.CompactAll c -> statuses.status(lifecycle.compactAll(runtimes.get(c.collection())));
      case Call.Drop c -> drop(c);

      case Call.Describe c -> runtimes.get(c.collection()).compaction().rules();
      case Call.Locate c ->
          new Call.Located(
              statuses.entries(runtimes.get(c.collection())).stream()
                  .map(node -> node.info())
                  .toList(),
              runtimes.get(c.collection()).state().placement().all());

      case Call.ListDrafts c -> drafts.list(runtimes.get(c.collection()));
      case Call.ListCheckpoints c -> drafts.checkpoints().list(runtimes.get(c.collection()));

      case Call.ListDropped c -> drafts.checkpoints().ofDropped().list(c.collection());
      case Call.DiscardDropped c -> {
        drafts.checkpoints().ofDropped().discard(c.collection(), c.ids());
        yield true;
      }
      case Call.HoldFiles c -> {
        held.hold(c, planner.now());
        yield true;
      }
      case Call.ReportUsage c -> count(c);
      case Call.WhichStore c -> store(c.proposed());
      case Call.Restamp c -> restamp(c);
      case Call.Upgrade c -> Upgrades.raise(planner, c.level());
      case Call.Enrol c -> membership.enrol(c.id());
      case Call.NoteReplaced c -> membership.noteReplaced(c.groups());
      case Call.ReportCell c -> membership.report(c);
      case Call.Join c -> registrar.join(c.report(), c.base(), c.first());
      case Call.Reserve c -> registrar.reserve(c);
      case Call.ForgetCell c -> registrar.forget(c);
      case Call.WhoIsReplaced c -> registrar.absence(c.call());
      case Call.LookUp c -> registrar.lookUp(c.collection());
      case Call.Bind c -> registrar.bind(c);
    };
  }
}
