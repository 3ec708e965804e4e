package dev.tidemark.bench.prices;

import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.bench.check.Violation;
import dev.tidemark.bench.prices.NodePool.Peer;
import dev.tidemark.bench.report.Report;
import dev.tidemark.model.TidemarkException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import tools.jackson.databind.ObjectReader;

/** Saves one write through any node, as plain HTTP with a key does, and records its outcome. */
final class WriteCall extends RetriedCall {
  static final String KIND = "write";

  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final ObjectReader REPLY = Json.REPLIES.readerFor(WriteResponse.class);

  private final Lane lane;
  private final ShopState shop;
  private final UUID key;
  private final long due;
  private final byte[] body;
  private final WriteHistory.Sent sent;
  private final Consumer<OptionalLong> ended;

  /** {@code ended} is given the write's change number, if it was saved. */
  WriteCall(
      Lane lane,
      ShopState shop,
      List<RowEdit> edits,
      UUID key,
      long due,
      Consumer<OptionalLong> ended) {
    super(lane.pool, lane.meters.tally(), KIND, PATIENCE);
    this.lane = lane;
    this.shop = shop;
    this.key = key;
    this.due = due;
    this.body = RowEdit.body(edits, shop.dataset).getBytes(StandardCharsets.UTF_8);
    this.sent = shop.history.sending(edits, due);
    this.ended = ended;
  }

  @Override
  List<List<Peer>> choices() {
    return List.of(lane.nodes);
  }

  @Override
  FullHttpRequest request() {
    FullHttpRequest request = post(shop.rowsPath, body);
    request.headers().add(Headers.IDEMPOTENCY_KEY, key.toString());
    return request;
  }

  @Override
  boolean isOutOfTime() {
    return lane.schedule.isGraceOver();
  }

  @Override
  void succeeded(byte[] reply, HttpHeaders headers) {
    long change = REPLY.<WriteResponse>readValue(reply).change();
    lane.meters.saves().finished(shop.name(), KIND, due);
    lane.meters.tally().count(Report.BATCHES_SAVED);
    shop.countSavedWrite(change);
    try {
      shop.history.saved(sent, change);
    } catch (Violation violation) {
      lane.meters.auditor().report(shop.name(), violation);
    }
    ended.accept(OptionalLong.of(change));
    shop.judge.catchUp();
  }

  @Override
  void failed(TidemarkException failure) {
    lane.meters.tally().failed(KIND, failure);
    if (!failure.code().retryable() && !failure.code().leavesDoubt()) {
      shop.history.refused(sent);
    }
    ended.accept(OptionalLong.empty());
    shop.judge.catchUp();
  }
}
