package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.core.write.DelayedTokenSource;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftLayout;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Residency;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.sim.reference.Action;
import dev.tidemark.sim.reference.Reply;
import dev.tidemark.sim.reference.Request;
import dev.tidemark.sim.reference.Schema;
import dev.tidemark.sim.reference.Trial;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns one trial's calls into those that a node and a worker would make for them. */
final class SimDriver {
  /** Faults last up to 40 s, and promotion may then take two minutes. */
  private static final long PATIENCE_MS = 180_000;

  private static final int PAUSE_MS = 100;

  private static final Arrival.Caller NEVER_HANGS_UP =
      new Arrival.Caller() {
        @Override
        public void hasHungUp(Consumer<Boolean> answer) {
          answer.accept(false);
        }

        @Override
        public void closeAfterReply() {}
      };

  final SimSealer sealer;
  private final Simulation sim;
  private final Trial trial;
  private final SimPipeline pipeline;
  private final DelayedTokenSource tokenSource;
  private final SimAppender appender;

  /** That of the collections which it creates. */
  @Nullable Residency residency;

  SimDriver(Simulation sim, Trial trial) {
    this.sim = sim;
    this.trial = trial;
    sealer = sim.join(new SimSealer(sim, "sealer"));
    pipeline = new SimPipeline(sim);
    appender = new SimAppender(sealer);
    tokenSource =
        new DelayedTokenSource(
            new DelayedTokenSource.Clock() {
              @Override
              public long nowMs() {
                return sim.clock.nowMs();
              }

              @Override
              public void after(long delayMs, Runnable task) {
                sim.clock.after(delayMs, task);
              }
            });
  }

  void make(Request request, Consumer<Reply> then) {
    new Attempts(request, then).begin();
  }

  /** All the attempts of one call, with one key and, until that is refused, one token. */
  private final class Attempts {
    final Request request;
    final Consumer<Reply> then;
    final String owner = trial.collection();
    final String name;
    final String key;
    WriteToken token = WriteToken.NONE;
    String lastRefusal = "no reply";
    boolean ended;

    Attempts(Request request, Consumer<Reply> then) {
      this.request = request;
      this.then = then;
      name = request.isLive() ? owner : DraftName.of(owner, request.draft());
      key = "call-" + request.key();
    }

    void begin() {
      sim.clock.after(PATIENCE_MS, () -> end(Reply.of(Reply.Code.BROKEN, lastRefusal)));
      switch (request.action()) {
        case Action.Create create -> guarded(new Call.Create(created(create), 0));
        case Action.Drop _ -> guarded(new Call.Drop(name));
        case Action.Write write when write.path() != Action.Path.PIPELINE -> write(write);
        case Action.Rewrite rewrite when rewrite == Action.Rewrite.COMPACT ->
            guarded(new Call.CompactAll(name));
        case Action.Write _, Action.Merge _, Action.Swap _, Action.Rewrite _ -> buildAndSubmit();
        case Action.AddField(String field, String type) ->
            guarded(new Call.AddField(name, field(field, type), indexOf(type)));
        case Action.SetAnalyzer(String field, String analyzer) ->
            guarded(new Call.SetIndex(name, field, new IndexSettings.Text(analyzer)));
        case Action.SetSynonyms set -> guarded(new Call.SetSynonyms(name, set.groups()));
        case Action.SetCopies set -> guarded(new Call.SetCopies(name, set.copies()));
        case Action.CreateDraft draft -> createDraft(draft);
        case Action.Publish publish ->
            guarded(
                new Call.Publish(
                    owner,
                    name,
                    publish.expectSaved(),
                    0.0,
                    publish.discardChanges(),
                    true,
                    publish.discardRevisions()));
        case Action.Checkpoint(String kept) -> guarded(new Call.SetCheckpoint(name, kept, true));
        case Action.DeleteCheckpoint(String kept) ->
            guarded(new Call.SetCheckpoint(name, kept, false));
        case Action.Rollback(String kept) -> guarded(new Call.Rollback(name, kept));
        case Action.Read read -> repeat(outcome -> reads().read(read, outcome), this::end);
        case Action.AwaitLost lost ->
            repeat(outcome -> reads().await(lost.change(), outcome), this::end);
        case Action.DeleteWhere _, Action.Backup _, Action.Restore _, Action.Restart _ ->
            throw new AssertionError(request);
      }
    }

    private SimReads reads() {
      return new SimReads(sim, name, pipeline);
    }

    private void write(Action.Write write) {
      List<Row> rows = pipeline.offer(name, write);
      this.<Call.Saved>change(
          (borne, outcome) -> {
            var batch = new SimSealer.Batch(name, identity(borne), rows);
            appender.write(batch, outcome, () -> sealer.seal(batch, outcome));
          });
    }

    private Call.Write identity(WriteToken borne) {
      Action.Position at = request.action() instanceof Action.Edit edit ? edit.position() : null;
      return new Call.Write(
          key, digest(), borne, at == null ? null : SourcePosition.parse(at.toString()));
    }

    private void buildAndSubmit() {
      Consumer<TidemarkException> giveUp = why -> end(Reply.of(Reply.Code.NOT_SENT, ""));
      sim.client.call(
          new Call.Describe(name),
          rules ->
              sim.client.call(
                  new Call.GetVersion(name, Call.GetVersion.CURRENT),
                  current -> {
                    Change change = pipeline.build(name, request.action(), rules, current);
                    if (change == null) {
                      end(Reply.of(Reply.Code.NOT_SENT, ""));
                    } else {
                      submit(rules, change);
                    }
                  },
                  giveUp),
          giveUp);
    }

    private void submit(BuildRules rules, Change change) {
      sim.store.upload(change);
      this.<Call.Saved>change(
          (borne, outcome) ->
              call(Call.Submit.of(rules.spec(), List.of(identity(borne)), change, true), outcome));
    }

    /** As a node does, it first asks for the definition, which may then change. */
    private void createDraft(Action.CreateDraft draft) {
      boolean redefines =
          draft.shards() != null || draft.fields() != null || draft.analyzer() != null;
      this.<CollectionStatus>change(
          (borne, outcome) ->
              sim.client.call(
                  new Call.Describe(owner),
                  rules -> {
                    DraftLayout layout = redefines ? layout(draft, rules.spec()) : null;
                    guarded(
                        new Call.CreateDraft(owner, name, layout, draft.copy(), draft.follow()),
                        borne,
                        outcome);
                  },
                  outcome.refused()));
    }

    private DraftLayout layout(Action.CreateDraft draft, CollectionSpec old) {
      return new DraftLayout(
          draft.shards(),
          draft.fields() == null ? null : fields(draft.fields()),
          draft.analyzer() == null
              ? Map.of()
              : Map.of(Schema.TITLE, new IndexSettings.Text(draft.analyzer())),
          old.indexes());
    }

    /** An opaque one has a field too, since the model engine builds indexes only for fields. */
    private CollectionSpec created(Action.Create create) {
      Map<String, IndexSettings> indexes =
          Map.of(
              Schema.TITLE,
              create.opaque()
                  ? new IndexSettings.Opaque("")
                  : new IndexSettings.Text(Schema.DEFAULT_ANALYZER));
      var spec =
          new CollectionSpec(name, 0, create.shards(), 2, fields(Schema.FIRST), indexes)
              .withResidency(residency);
      return create.opaque()
          ? spec.withEngine("list").withSettings("")
          : spec.withEngine(CollectionSpec.BUILT_IN_ENGINE);
    }

    private <R> void guarded(Call<R> call) {
      this.<R>change((borne, outcome) -> guarded(call, borne, outcome));
    }

    private <R> void guarded(Call<R> call, WriteToken borne, Outcome<R> outcome) {
      call(new Call.Guarded<>(call, key, digest(), borne), outcome);
    }

    private long digest() {
      return request.action().toString().hashCode();
    }

    private <R> void call(Call<R> call, Outcome<R> outcome) {
      sim.client.call(call, outcome.done(), outcome.refused());
    }

    /** Passes each attempt on as a node does, which fences a call before it refuses it for good. */
    private <R> void change(BiConsumer<WriteToken, Outcome<R>> attempt) {
      if (request.impatient()) {
        sim.clock.after(sim.dice.spread(2, 200), this::giveUp);
      }
      this.<R>repeat(
          outcome ->
              new Arrival(sim.nextId(), key, digest(), token, 0, 0, NEVER_HANGS_UP)
                  .send(
                      tokenSource,
                      attempt,
                      this::fence,
                      stopped -> fence(stopped, new Outcome<>(_ -> {}, _ -> {})),
                      outcome),
          this::done);
    }

    private void fence(String fenced, Outcome<Call.Fenced> outcome) {
      call(new Call.Fence(owner, List.of(fenced)), outcome);
    }

    /** Its attempts are left wherever they are, for the fence alone to stop. */
    private void giveUp() {
      if (!ended) {
        ended = true;
        fenceAndEnd();
      }
    }

    private void fenceAndEnd() {
      Runnable fenced = () -> then.accept(Reply.of(Reply.Code.FENCED, ""));
      fence(
          key,
          new Outcome<>(
              _ -> fenced.run(),
              why -> sim.clock.after(1, why.code().retryable() ? this::fenceAndEnd : fenced)));
    }

    private <R> void repeat(Consumer<Outcome<R>> attempt, Consumer<R> done) {
      if (!ended) {
        attempt.accept(new Outcome<>(done, why -> refused(why, () -> repeat(attempt, done))));
      }
    }

    private void refused(TidemarkException why, Runnable again) {
      lastRefusal = why.code() + " " + why.getMessage();
      WriteToken fresh = why.freshToken();
      if (fresh != null) {
        token = fresh;
        sim.clock.after(1, again);
      } else if (why.code().retryable() || blamesDamagedReads(why)) {
        sim.clock.after(PAUSE_MS, again);
      } else {
        end(Reply.of(codeOf(why.code()), Objects.toString(why.getMessage())));
      }
    }

    /** While reads are damaged, a checkpoint may seem lost. It is not, so that must not last. */
    private boolean blamesDamagedReads(TidemarkException why) {
      return request.action() instanceof Action.Rollback
          && why.code() == ErrorCode.CONFLICT
          && !why.getMessage().contains("Idempotency-Key");
    }

    private void done(Object value) {
      end(
          Reply.done(
              switch (value) {
                case Call.Saved saved -> saved.change();
                case Call.Published published -> published.change();
                default -> 0;
              }));
    }

    private void end(Reply reply) {
      if (!ended) {
        ended = true;
        then.accept(reply);
      }
    }
  }

  private static Reply.Code codeOf(ErrorCode code) {
    return switch (code) {
      case DUPLICATE -> Reply.Code.DUPLICATE;
      case BAD_REQUEST -> Reply.Code.BAD_REQUEST;
      case NOT_FOUND -> Reply.Code.NOT_FOUND;
      case CONFLICT -> Reply.Code.CONFLICT;
      default -> Reply.Code.BROKEN;
    };
  }

  private static List<Field> fields(Map<String, String> types) {
    return Schema.inOrder(types).entrySet().stream()
        .map(each -> field(each.getKey(), each.getValue()))
        .toList();
  }

  private static Field field(String name, String type) {
    return Field.of(name, FieldType.valueOf(type.toUpperCase(Locale.ROOT)));
  }

  private static @Nullable IndexSettings indexOf(String type) {
    return type.equals("text") ? new IndexSettings.Text(Schema.DEFAULT_ANALYZER) : null;
  }
}
