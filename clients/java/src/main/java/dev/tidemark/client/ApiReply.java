package dev.tidemark.client;

import dev.tidemark.api.ErrorBody;
import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;

/**
 * One HTTP response.
 *
 * @param entries the {@link Headers#ENTRIES} header
 * @param writeToken the {@link Headers#WRITE_TOKEN} header
 * @param cluster the {@link Headers#CLUSTER} header
 */
@SuppressWarnings("ArrayRecordComponent")
record ApiReply(
    int status,
    byte[] body,
    @Nullable String entries,
    @Nullable String writeToken,
    @Nullable String cluster) {
  boolean ok() {
    return status / 100 == 2;
  }

  <T> T read(Class<T> type) {
    try {
      return Json.readReply(body, type);
    } catch (JacksonException e) {
      throw new TidemarkException(ErrorCode.INTERNAL, "the reply is not Tidemark's JSON", e);
    }
  }

  boolean isFromStranger() {
    return status == ErrorCode.WRONG_CLUSTER.httpStatus();
  }

  TidemarkException refusal() {
    ErrorBody own = ownRefusal();
    if (own != null) {
      return own.toException();
    }
    // A proxy answered in the node's place.
    boolean passing = status == 408 || status == 429 || (status >= 502 && status <= 504);
    return new TidemarkException(
        passing ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL, "HTTP status " + status);
  }

  /** A gateway's error may look much like Tidemark's, but says nothing of the call's outcome. */
  private @Nullable ErrorBody ownRefusal() {
    try {
      JsonNode json = Json.REPLIES.readTree(body);
      JsonNode error = json.path("error");
      boolean retryable = status == 429 || status == 503;
      boolean own =
          error.path("code").isString()
              && error.path("message").isString()
              && error.path("retryable").equals(BooleanNode.valueOf(retryable))
              && (status < 500
                  || retryable
                  || error.path("code").asString().equals(ErrorCode.INTERNAL.code()));
      return own ? Json.REPLIES.treeToValue(json, ErrorBody.class) : null;
    } catch (JacksonException e) {
      return null;
    }
  }
}
