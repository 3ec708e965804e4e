package dev.tidemark.client;

import dev.tidemark.api.Headers;
import dev.tidemark.model.CallToken;
import dev.tidemark.model.WriteToken;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request. Every request that the client makes is safe to repeat.
 *
 * @param patience how long a node may be silent before the request also goes to another
 * @param token for a call that changes something
 */
@SuppressWarnings("ArrayRecordComponent")
record ApiRequest(
    String method,
    String path,
    Map<String, String> headers,
    byte[] body,
    Duration patience,
    @Nullable CallToken token) {
  ApiRequest(
      String method, String path, Map<String, String> headers, byte[] body, Duration patience) {
    this(method, path, headers, body, patience, null);
  }

  ApiRequest bearing(WriteToken borne) {
    return with(Headers.WRITE_TOKEN, borne.toString());
  }

  ApiRequest meantFor(@Nullable String cluster) {
    return cluster == null ? this : with(Headers.CLUSTER, cluster);
  }

  private ApiRequest with(String header, String value) {
    var all = new HashMap<>(headers);
    all.put(header, value);
    return new ApiRequest(method, path, all, body, patience, token);
  }
}
