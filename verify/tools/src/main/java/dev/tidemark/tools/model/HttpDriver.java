package dev.tidemark.tools.model;

import dev.tidemark.sim.reference.Action;
import dev.tidemark.sim.reference.Reply;
import dev.tidemark.sim.reference.Request;
import dev.tidemark.sim.reference.Trial;
import dev.tidemark.tools.model.Exchanges.Response;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Turns one trial's calls into HTTP, and keeps all that was sent and got back. */
final class HttpDriver {
  /** A body of over 128 KB goes through the store, and not the log. */
  private static final String PADDING = " ".repeat(140_000);

  private static final Duration TURN = Duration.ofMillis(5);

  final Trial trial;
  private final Duration patience;
  private final Pipeline pipeline = new Pipeline();
  private final Queue<String> record = new ConcurrentLinkedQueue<>();

  HttpDriver(Trial trial, Duration patience) {
    this.trial = trial;
    this.patience = patience;
  }

  List<String> record() {
    return List.copyOf(record);
  }

  /** Makes one user's calls until the round is over. */
  void act(int user, LaunchedCluster cluster) throws InterruptedException {
    while (!trial.isRoundOver()) {
      Request request = trial.next(user);
      if (request == null) {
        Thread.sleep(TURN);
      } else {
        var call = new Call(request, cluster);
        Reply reply;
        try {
          reply = call.make();
        } catch (RuntimeException e) {
          reply = Reply.of(Reply.Code.BROKEN, "the driver failed: " + e);
        }
        trial.end(request, reply, call.http.repeated);
      }
    }
  }

  static Reply replyOf(Response response) {
    if (response.ok()) {
      return response.body().path("duplicate").asBoolean(false)
          ? Reply.of(Reply.Code.DUPLICATE, "")
          : Reply.done(response.body().path("change").asLong(0));
    }
    return switch (response.status()) {
      case 400 -> Reply.of(Reply.Code.BAD_REQUEST, response.message());
      case 404 -> Reply.of(Reply.Code.NOT_FOUND, response.message());
      case 409 -> Reply.of(Reply.Code.CONFLICT, response.message());
      default -> Reply.of(Reply.Code.BROKEN, response.status() + " " + response.message());
    };
  }

  private final class Call {
    final Request request;
    final LaunchedCluster cluster;
    final Exchanges http;
    final String path;

    Call(Request request, LaunchedCluster cluster) {
      this.request = request;
      this.cluster = cluster;
      http =
          new Exchanges(
              cluster.urls(),
              patience,
              line ->
                  record.add(LocalTime.now(ZoneOffset.UTC) + " #" + request.number() + " " + line));
      path =
          "/v1/collections/"
              + trial.collection()
              + (request.isLive() ? "" : "/drafts/" + request.draft());
    }

    Reply make() throws InterruptedException {
      return switch (request.action()) {
        case Action.Create create -> send("PUT", "", Bodies.create(create));
        case Action.Drop _ -> send("DELETE", "", "");
        case Action.Write write ->
            switch (write.path()) {
              case LOG -> send("POST", "/rows", Bodies.rows(write.lines()));
              case STORE -> send("POST", "/rows", Bodies.rows(write.lines()) + PADDING);
              case PIPELINE -> submit();
            };
        case Action.DeleteWhere delete ->
            send("POST", "/delete", "filter", Bodies.filter(delete.filter()));
        case Action.Merge _, Action.Swap _ -> submit();
        case Action.Rewrite rewrite ->
            rewrite == Action.Rewrite.COMPACT ? send("POST", "/compact", "") : submit();
        case Action.AddField add -> send("PUT", "/fields/" + add.name(), "type", add.type());
        case Action.SetAnalyzer set ->
            send("PUT", "/indexes/" + set.field(), "analyzer", set.analyzer());
        case Action.SetSynonyms set -> send("PUT", "/synonyms", "synonyms", set.groups());
        case Action.SetCopies set -> send("PUT", "/copies", "copies", set.copies());
        case Action.CreateDraft draft -> send("PUT", "", Bodies.draft(draft));
        case Action.Publish publish -> send("POST", "/publish", Bodies.publish(publish));
        case Action.Checkpoint(String name) -> send("PUT", "/checkpoints/" + name, "");
        case Action.DeleteCheckpoint(String name) -> send("DELETE", "/checkpoints/" + name, "");
        case Action.Rollback(String name) -> send("POST", "/rollback", "checkpoint", name);
        case Action.Read read -> new Reads(http, path, trial.isOpaque()).read(read);
        case Action.AwaitLost(long change) -> new Reads(http, path, trial.isOpaque()).await(change);
        case Action.Backup _, Action.Restore _, Action.Restart _ ->
            throw new AssertionError("no user's call");
      };
    }

    private Reply submit() throws InterruptedException {
      Optional<String> body = pipeline.build(request.action(), http, path, cluster.store());
      return body.isEmpty()
          ? Reply.of(Reply.Code.NOT_SENT, "")
          : send("POST", "/changes", body.get());
    }

    private Reply send(String method, String below, String key, Object value)
        throws InterruptedException {
      return send(method, below, Bodies.of(Map.of(key, value)));
    }

    private Reply send(String method, String below, String body) throws InterruptedException {
      var headers = new HashMap<String, String>();
      String key = trial.collection() + "-" + request.key();
      headers.put("Idempotency-Key", key);
      if (request.action() instanceof Action.Edit edit && edit.position() != null) {
        headers.put("Tidemark-Source", edit.position().toString());
      }
      if (!request.impatient()) {
        return replyOf(http.change(method, path + below, body, headers));
      }
      Response response = http.changeImpatiently(method, path + below, body, headers);
      return response.isRetryable() || response.status() == 412 ? fence(key) : replyOf(response);
    }

    /** A fence holds even if there is no such collection. */
    private Reply fence(String key) throws InterruptedException {
      String body = Bodies.of(Map.of("keys", List.of(key)));
      Response fenced = http.ask("POST", "/v1/collections/" + trial.collection() + "/fence", body);
      return fenced.ok() || fenced.status() == 404
          ? Reply.of(Reply.Code.FENCED, "")
          : Reply.of(Reply.Code.BROKEN, "its fence got " + fenced.message());
    }
  }
}
