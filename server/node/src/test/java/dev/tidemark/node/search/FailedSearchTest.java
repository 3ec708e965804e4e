package dev.tidemark.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.keeper.Opened;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.core.keeper.ViewKeeper;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import dev.tidemark.node.load.View;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A search ends with an Error, and not an exception. */
@SuppressWarnings("unchecked")
class FailedSearchTest {
  private static final SliceId VIEWS = new SliceId(ShardSet.of(0), 1);
  private static final Session SESSION = new Session(1, 1);

  /** The first argument of the keeper's last decision of each kind. */
  private final Map<String, Object> decided = new HashMap<>();

  private final ViewKeeper<View> keeper =
      new ViewKeeper<View>(
          new NodeInfo("n1", "", "", "m1", "z1", 1 << 20, 1),
          0,
          1,
          new QueryRouter("n1", 1, noting(QueryRouter.Io.class), 0),
          noting(ViewKeeper.Io.class),
          0);

  @Test
  void itIsAnsweredAndLetsGoOfItsSlice() {
    var assignment =
        new Assignment(
            "shop",
            new CollectionSpec("shop", 1, 1, 1, List.of(), Map.of()),
            VersionDelta.between(null, Version.empty(1, 1)),
            null,
            List.of(VIEWS),
            List.of(),
            null,
            false);
    receive(new ToPeer.Open(SESSION, 1));
    receive(new ToPeer.Command(SESSION, 0, List.of(assignment), List.of(), List.of(), null));
    keeper.opened(
        (PinnedSnapshot<View>) decided.get("open"),
        new Opened<>(new View.Named("view"), List.of()));
    var server = new ShardServer("n1", keeper, null, null, null, null);
    var ask =
        new ShardServer.Ask(
            "n1",
            "shop",
            0,
            _ -> {
              throw new InternalError("a fault occurred");
            },
            false,
            0,
            () -> false);

    assertThat(server.serve(ask, List.of(VIEWS), null)).isCompletedExceptionally();

    receive(new ToPeer.Command(SESSION, 1, List.of(), List.of("shop"), List.of(), null));
    ((Runnable) decided.get("post")).run();
    assertThat(decided).containsKey("close");
  }

  private void receive(ToPeer message) {
    keeper.receive("c1", message);
    keeper.advance(0);
  }

  private <T> T noting(Class<T> io) {
    InvocationHandler note =
        (_, method, arguments) -> {
          Object last = decided.put(method.getName(), arguments == null ? true : arguments[0]);
          return arguments == null ? false : last;
        };
    return io.cast(Proxy.newProxyInstance(io.getClassLoader(), new Class<?>[] {io}, note));
  }
}
