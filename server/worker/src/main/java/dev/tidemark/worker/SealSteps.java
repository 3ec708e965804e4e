package dev.tidemark.worker;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.write.Sealer;
import dev.tidemark.core.write.Write;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.status.Stage;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Outcomes;
import dev.tidemark.wire.Requester;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WorkerProtocol;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Carries out the {@link Sealer}'s steps, off the event loops. */
final class SealSteps implements Sealer.Io<SealSteps.Request, SealSteps.Parsed> {

  /** A node's request, on its way through the stages. */
  record Request(
      WorkerProtocol.Seal seal,
      Call.Write identity,
      Requester caller,
      Laps laps,
      @Nullable Early early)
      implements Write {
    Request(WorkerProtocol.Seal seal, Requester caller, Laps laps, @Nullable Early early) {
      this(
          seal,
          new Call.Write(
              seal.key(),
              seal.lines().digest(),
              seal.token(),
              seal.lines().source(),
              seal.lines().matched(),
              seal.lines().findsRows()),
          caller,
          laps,
          early);
    }

    @Override
    public String collection() {
      return seal.collection();
    }

    @Override
    public int bytes() {
      return seal.lines().body().length;
    }

    @Override
    public boolean isAbandoned() {
      return caller.hasGone();
    }
  }

  /** A parse that began before the catalog had given its rules. */
  record Early(CollectionSpec spec, CompletableFuture<List<Row>> rows) {}

  record Parsed(Request request, List<Row> rows) implements Write.Rows {
    @Override
    public int lines() {
      return rows.size();
    }

    @Override
    public boolean isUnrevised() {
      return rows.stream().allMatch(row -> row.edit().revision() == Edit.NO_REVISION);
    }

    @Override
    public boolean rewritesDeleted() {
      var deleted = new HashSet<String>();
      for (Row row : rows) {
        if (row.delete()) {
          deleted.add(row.id());
        } else if (!deleted.isEmpty() && deleted.contains(row.id())) {
          return true;
        }
      }
      return false;
    }
  }

  private final Wire wire;
  private final CatalogClient catalog;
  private final DirectDelivery courier;
  private final ChangeBuilder builder;
  private final Executor threads;

  SealSteps(
      Wire wire,
      CatalogClient catalog,
      DirectDelivery courier,
      ChangeBuilder builder,
      Executor threads) {
    this.wire = wire;
    this.catalog = catalog;
    this.courier = courier;
    this.builder = builder;
    this.threads = threads;
  }

  /** Finds out what a large write will need, while its body arrives. */
  CompletableFuture<BuildRules> prepare(String collection) {
    courier.prepare(collection);
    return catalog.ask(new Call.Describe(collection));
  }

  Early parseEarly(BuildRules likely, WorkerProtocol.Seal seal) {
    return new Early(
        likely.spec(),
        CompletableFuture.supplyAsync(() -> builder.parse(likely, seal.lines().body()), threads));
  }

  @Override
  public void admit(Call.Admit call, Outcome<Call.Admitted> outcome) {
    Outcomes.report(() -> catalog.ask(call), outcome);
  }

  @Override
  public void parse(BuildRules rules, Request write, Outcome<Parsed> outcome) {
    run(
        () -> {
          write.laps().ended(Stage.RULES);
          Early early = write.early();
          var parsed =
              new Parsed(
                  write,
                  early != null && early.spec().equals(rules.spec())
                      ? Failures.await(early.rows())
                      : builder.parse(rules, write.seal().lines().body()));
          write.laps().ended(Stage.PARSE);
          return parsed;
        },
        outcome);
  }

  @Override
  public void build(BuildRules rules, Parsed write, Outcome<Change> outcome) {
    Laps laps = write.request().laps();
    String collection = rules.spec().name();
    run(
        () -> {
          courier.prepare(collection);
          List<BuiltSegment> built = builder.build(rules, write.rows());
          laps.ended(Stage.BUILD);
          Change seal =
              builder.upload(
                  rules,
                  built,
                  (content, segment) -> courier.deliver(collection, content, segment));
          laps.ended(Stage.UPLOAD);
          return seal;
        },
        outcome);
  }

  @Override
  public void submit(Call.Submit call, Outcome<Call.Saved> outcome) {
    Outcomes.report(() -> catalog.submitLater(call, () -> builder.discard(call.change())), outcome);
  }

  private <T> void run(BuildMemory.Work<T> step, Outcome<T> outcome) {
    Runnable task = () -> Outcomes.report(() -> completedFuture(WriteLane.perform(step)), outcome);
    if (wire.eventLoop().inEventLoop() || wire.linkLoop().inEventLoop()) {
      threads.execute(task);
    } else {
      task.run();
    }
  }
}
