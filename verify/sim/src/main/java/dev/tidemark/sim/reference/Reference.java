package dev.tidemark.sim.reference;

import static dev.tidemark.sim.reference.Reply.Code.BAD_REQUEST;
import static dev.tidemark.sim.reference.Reply.Code.CONFLICT;
import static dev.tidemark.sim.reference.Reply.Code.DONE;
import static dev.tidemark.sim.reference.Reply.Code.DUPLICATE;
import static dev.tidemark.sim.reference.Reply.Code.NOT_FOUND;

import dev.tidemark.sim.reference.Draft.Entry;
import dev.tidemark.sim.reference.Reply.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The reference model: every way in which one call may end, if it is alone and takes no time. */
final class Reference {
  /** Of a collection of under 100 rows, as all here are. */
  private static final double MIN_ROWS_SHARE = 0.5;

  /**
   * One way for a call to end.
   *
   * @param next null if there is then no collection
   */
  record Outcome(Code code, @Nullable Saved next) {}

  private final Saved saved;
  private final Table live;
  private final Event event;
  private final Request request;
  private final List<Line> selected;
  private final BooleanSupplier tried;

  private Reference(Saved saved, Event event, List<Line> selected, BooleanSupplier tried) {
    this.saved = saved;
    this.live = saved.table();
    this.event = event;
    this.request = event.request();
    this.selected = selected;
    this.tried = tried;
  }

  /**
   * The outcomes that the docs allow.
   *
   * @param selected for a delete by filter, the lines that its search came to
   * @param tried whether a publish of its draft may have been tried
   */
  static List<Outcome> outcomes(
      @Nullable Saved saved, Event event, List<Line> selected, BooleanSupplier tried) {
    if (saved != null) {
      return new Reference(saved, event, selected, tried).keyed();
    }
    if (event.action() instanceof Action.Restart) {
      return List.of(new Outcome(DONE, null));
    }
    var outcomes = new ArrayList<Outcome>();
    outcomes.add(
        event.action() instanceof Action.Create create
            ? new Outcome(DONE, Saved.created(create))
            : new Outcome(NOT_FOUND, null));
    if (isFromPipeline(event.action()) || event.action() instanceof Action.AwaitLost) {
      outcomes.add(new Outcome(CONFLICT, null));
    }
    return outcomes;
  }

  /** What a pipeline built for may have changed while it built, so it may always get 409. */
  private static boolean isFromPipeline(Action action) {
    return switch (action) {
      case Action.Write write -> write.path() == Action.Path.PIPELINE;
      case Action.Rewrite rewrite -> rewrite != Action.Rewrite.COMPACT;
      case Action.Merge _, Action.Swap _ -> true;
      default -> false;
    };
  }

  /** Whether its key gets 409 in a later collection of the same name. */
  static boolean keyOutlivesDrop(Action action) {
    return !(action instanceof Action.Edit
        || action instanceof Action.Publish
        || action instanceof Action.Rollback);
  }

  /** Whether the generator may send a call's key again. Only then need the model keep it. */
  static boolean keepsKey(Request request) {
    return switch (request.action()) {
      case Action.Write write ->
          request.isLive() && write.position() == null && !isFromPipeline(write);
      case Action.Publish _, Action.Rollback _, Action.SetSynonyms _, Action.Checkpoint _ -> true;
      default -> false;
    };
  }

  private List<Outcome> keyed() {
    List<Event> earlier =
        saved.keyed().values().stream().filter(it -> it.request().key() == request.key()).toList();
    // A publish's key is for one draft, and not for a later one of the same name.
    boolean anotherDraft = saved.drafts().containsKey(request.draft());
    for (Event first : anotherDraft ? List.<Event>of() : earlier.reversed()) {
      if (first.action().equals(request.action())) {
        // A call that its caller gave up may have taken effect, as a change that nobody was told.
        return first.change() == event.change() || first.reply().code() != DONE
            ? only(DONE)
            : List.of();
      }
    }
    var outcomes = new ArrayList<Outcome>();
    for (Outcome each : fresh()) {
      if (each.code != DONE || each.next == null || !keepsKey(request)) {
        outcomes.add(each);
      } else if (earlier.isEmpty()
          || request.action() instanceof Action.Checkpoint
          || anotherDraft) {
        outcomes.add(done(each.next.withKey(event)));
      }
    }
    if (isFromPipeline(request.action())
        || mayMeetBlockedDraft()
        || !earlier.isEmpty()
        || (request.reusesKey() && keyOutlivesDrop(request.action()))) {
      outcomes.add(unchanged(CONFLICT));
    }
    return outcomes;
  }

  private boolean mayMeetBlockedDraft() {
    Draft draft = saved.drafts().get(request.draft());
    return request.action() instanceof Action.DeleteWhere
        && draft != null
        && draft.mayBeStuck()
        && (draft.made().follow() || tried.getAsBoolean());
  }

  private List<Outcome> fresh() {
    if (request.action() instanceof Action.CreateDraft create) {
      return createDraft(create);
    } else if (saved.views(request).isEmpty()) {
      return only(NOT_FOUND);
    }
    return switch (request.action()) {
      case Action.Create create ->
          create.shards() == live.shards()
                  && live.fields().equals(Saved.created(create).table().fields())
              ? List.of(done(saved.touched().withCopies(Saved.DEFAULT_COPIES)))
              : only(CONFLICT);
      case Action.Drop _ ->
          List.of(new Outcome(DONE, request.isLive() ? null : saved.withoutDraft(request.draft())));
      case Action.Edit edit ->
          saved.views(request).stream().flatMap(view -> edit(edit, view).stream()).toList();
      case Action.Rewrite rewrite ->
          List.of(done(isFromPipeline(rewrite) ? rewritten() : saved.touched()));
      case Action.AddField(String name, String type) -> addField(name, type);
      case Action.SetAnalyzer(String field, String analyzer) ->
          live.analyzers().containsKey(field)
              ? List.of(done(setting(live.withAnalyzer(field, analyzer))))
              : List.of(unchanged(BAD_REQUEST), unchanged(NOT_FOUND));
      case Action.SetSynonyms set -> List.of(done(saved.touched().withSynonyms(set.groups())));
      case Action.SetCopies set -> List.of(done(saved.touched().withCopies(set.copies())));
      case Action.Publish publish -> publish(publish);
      case Action.Checkpoint(String name) ->
          List.of(done(saved.withCheckpoints(Maps.with(saved.checkpoints(), name, live))));
      case Action.DeleteCheckpoint(String name) ->
          saved.checkpoints().containsKey(name)
              ? List.of(done(saved.withCheckpoints(Maps.without(saved.checkpoints(), name))))
              : List.of(unchanged(DONE), unchanged(NOT_FOUND));
      case Action.Rollback(String name) -> {
        Table kept = saved.checkpoints().get(name);
        yield kept == null ? only(NOT_FOUND) : List.of(done(saved.switched(kept, event)));
      }
      case Action.AwaitLost _ -> only(CONFLICT);
      case Action.Restart _ -> List.of(done(saved.restored()));
      case Action.Read _ when !request.isLive() && draft().mayBeStuck() ->
          List.of(unchanged(DONE), unchanged(CONFLICT));
      case Action.Read _, Action.Backup _, Action.Restore _, Action.CreateDraft _ -> only(DONE);
    };
  }

  /** After a pipeline's change that no answer shows. */
  private Saved rewritten() {
    return request.isLive() ? saved.changed(live, Entry.of(Action.Rewrite.PIPELINE_SWAP)) : saved;
  }

  private Saved setting(Table table) {
    return table.equals(live) ? saved.touched() : saved.changed(table, Entry.of(event.action()));
  }

  private List<Outcome> addField(String name, String type) {
    return live.fields().getOrDefault(name, type).equals(type)
        ? List.of(done(setting(live.withFields(Maps.with(live.fields(), name, type)))))
        : only(CONFLICT);
  }

  private Draft draft() {
    return Objects.requireNonNull(saved.drafts().get(request.draft()));
  }

  private List<Outcome> edit(Action.Edit edit, Table view) {
    List<Line> sent = edit instanceof Action.Write write ? write.lines() : selected;
    return Line.eitherWay(sent, view::mayForget).stream()
        .flatMap(lines -> edit(edit, lines, view).stream())
        .toList();
  }

  private List<Outcome> edit(Action.Edit edit, List<Line> lines, Table view) {
    var refusals = new ArrayList<Outcome>();
    if (!lines.stream().allMatch(view::hasFieldsOf)
        || (edit instanceof Action.DeleteWhere delete
            && !view.fields().containsKey(delete.filter().field()))) {
      refusals.add(unchanged(BAD_REQUEST));
    }
    Action.Position position = edit.position();
    if (position != null) {
      long at = view.sources().getOrDefault(position.source(), 0L);
      if (position.at() <= at) {
        refusals.add(unchanged(DUPLICATE));
      } else if (position.after() != null && position.after() != at) {
        refusals.add(unchanged(CONFLICT));
      }
    }
    Table next =
        switch (edit) {
          case Action.Write _, Action.DeleteWhere _ -> view.after(lines).at(position);
          case Action.Merge merge -> view.after(merge);
          case Action.Swap swap -> view.after(swap);
        };
    if (next == null && edit instanceof Action.Swap) {
      // Its file is in current until what replaces it is served, and the index then goes with it.
      return List.of(done(request.isLive() ? saved.changed(live, Entry.of(edit)) : saved));
    } else if (next == null || !refusals.isEmpty()) {
      return refusals;
    }
    Draft draft = saved.drafts().get(request.draft());
    if (draft == null) {
      var entry = new Entry(false, edit, view.outcomeOf(lines), 0);
      return saved.changedEitherWay(next, entry).stream().map(Reference::done).toList();
    }
    var entry = new Entry(true, edit, lines, event.change());
    return (entry.isWrite() ? List.of(draft) : draft.adopting(entry))
        .stream().map(each -> done(saved.withDraft(request.draft(), each.with(entry)))).toList();
  }

  private List<Outcome> createDraft(Action.CreateDraft create) {
    Draft old = saved.drafts().get(request.draft());
    if (old == null) {
      return List.of(done(saved.withDraft(request.draft(), Draft.of(create, live))));
    }
    // Two bodies can ask for the same draft, and one body for two, since it may leave things out.
    boolean alike = old.made().copy() == create.copy() && old.made().follow() == create.follow();
    boolean asNew = old.log().stream().noneMatch(entry -> entry.isWrite() || entry.isSwitch());
    return alike && asNew ? List.of(unchanged(DONE), unchanged(CONFLICT)) : only(CONFLICT);
  }

  private List<Outcome> publish(Action.Publish publish) {
    Draft draft = draft();
    Long expected = publish.expectSaved();
    if (expected == null ? draft.restored() : draft.hasOwnWriteAfter(expected)) {
      return only(CONFLICT);
    }
    if (publish.discardRevisions() && draft.made().copy()) {
      return only(CONFLICT);
    }
    var outcomes = new ArrayList<Outcome>();
    List<Table> results =
        publish.discardChanges() ? draft.withoutChanges(publish) : draft.withChanges(live, publish);
    double fewest = publish.anyShare() ? 0 : MIN_ROWS_SHARE * live.rows().size();
    // The share may be counted with or without what is carried over.
    List<Integer> counts = new ArrayList<>();
    results.forEach(table -> counts.add(table.rows().size()));
    draft.views(true).forEach(table -> counts.add(table.rows().size()));
    if (counts.stream().anyMatch(count -> count >= fewest)) {
      Saved rest = saved.withoutDraft(request.draft());
      results.forEach(table -> outcomes.add(done(rest.switched(table, event))));
    }
    if (counts.stream().anyMatch(count -> count < fewest)
        || expected != null
        || !(publish.discardChanges() || draft.mustCarry())) {
      outcomes.add(unchanged(CONFLICT));
    }
    return outcomes;
  }

  private static Outcome done(Saved next) {
    return new Outcome(DONE, next);
  }

  private Outcome unchanged(Code code) {
    return new Outcome(code, saved);
  }

  private List<Outcome> only(Code code) {
    return List.of(unchanged(code));
  }
}
