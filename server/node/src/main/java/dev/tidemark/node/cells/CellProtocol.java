package dev.tidemark.node.cells;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.api.SearchCall;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.WriteToken;
import dev.tidemark.node.relay.Submission;
import dev.tidemark.wire.Codec;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.Method;
import java.util.List;

/**
 * What a query node asks of one in another cell. Each request names the cell that it is meant for,
 * in case the address has changed hands, and is never passed on to a third.
 */
final class CellProtocol {
  /** Finds a node that is awake, and brings what it knows. */
  static final Method<Addressee, Greeting> GREET = Method.of(50, Addressee.class, Greeting.class);

  /** Answered from the node's memory, with no entries for a name that it does not know. */
  static final Method<Find, Home> FIND = Method.of(51, Find.class, Home.class);

  /** Answers with the CBOR of the call's reply. */
  static final Method<Ask, byte[]> ASK = new Method<>(52, Codec.of(Ask.class), Codec.BYTES);

  static final Method<Search, Searched> SEARCH = Method.of(53, Search.class, Searched.class);
  static final Method<Write, Saved> WRITE = Method.of(54, Write.class, Saved.class);
  static final Method<Submit, Saved> SUBMIT = Method.of(55, Submit.class, Saved.class);

  record Greeting(Cells cells, ToPeer.Leading announced) {}

  record Find(Addressee cell, String collection) {}

  record Ask(Addressee cell, Call<?> call, long timeoutMs) {}

  record Search(
      Addressee cell,
      String collection,
      @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
          SearchCall search,
      boolean listsIds) {}

  @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
  record Searched(byte[] response, Home home) {}

  record Write(Addressee cell, String collection, String key, WriteToken token, Lines rows) {}

  record Submit(Addressee cell, String collection, WriteToken token, Submission change) {}

  record Saved(long change, Home home) {}

  /** A collection's cell, and its entries as they were last seen. */
  record Home(String cell, List<Entry> entries) {
    static Home in(String cell) {
      return new Home(cell, List.of());
    }
  }

  record Entry(String address, String url) {}

  private CellProtocol() {}
}
