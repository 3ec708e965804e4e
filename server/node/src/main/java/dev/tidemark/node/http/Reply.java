package dev.tidemark.node.http;

import dev.tidemark.api.ErrorBody;
import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.Wait;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** A whole response. */
@SuppressWarnings("ArrayRecordComponent")
record Reply(int status, String contentType, byte[] body, Map<String, String> headers) {
  /** From {@link Wait#REPORTED} to the end of its JSON string. */
  private static final Pattern QUOTED_ROW =
      Pattern.compile(Pattern.quote(Wait.REPORTED) + "(?:[^\"\\\\]++|\\\\.)*+");

  static Reply json(Object value) {
    return json(200, value);
  }

  static Reply json(int status, Object value) {
    return ofJson(status, Json.write(value));
  }

  static Reply ofJson(int status, byte[] json) {
    return new Reply(status, "application/json", json, Map.of());
  }

  static Reply refusal(TidemarkException e) {
    Reply reply = json(e.code().httpStatus(), ErrorBody.of(e));
    if (e.code() == ErrorCode.UNAUTHENTICATED) {
      return reply.with("www-authenticate", "Bearer");
    }
    return e.code().retryable() ? reply.with("retry-after", "1") : reply;
  }

  FullHttpResponse toHttp(HttpVersion clientSpeaks, boolean keepAlive, ClusterName cluster) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    response
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .add(HttpHeaderNames.DATE, HttpDate.now())
        .add("x-content-type-options", "nosniff");
    headers.forEach(response.headers()::add);
    if (!cluster.equals(ClusterName.UNKNOWN)) {
      response.headers().add(Headers.CLUSTER, cluster.header());
    }
    if (!keepAlive) {
      response.headers().add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!clientSpeaks.isKeepAliveDefault()) {
      response.headers().add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    return response;
  }

  /** For a caller that may read no rows. Any status, list or problem may repeat a wait. */
  Reply withoutRows() {
    String text =
        QUOTED_ROW
            .matcher(new String(body, StandardCharsets.UTF_8))
            .replaceAll("a token that may search is told why");
    return new Reply(status, contentType, text.getBytes(StandardCharsets.UTF_8), headers);
  }

  Reply with(String header, String value) {
    var more = new HashMap<>(headers);
    more.put(header, value);
    return new Reply(status, contentType, body, more);
  }
}
