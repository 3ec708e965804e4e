package dev.tidemark.bench.conformance;

import static dev.tidemark.bench.conformance.Trial.BOTH_SHARDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.RawJson;
import dev.tidemark.bench.conformance.Trial.Broken;
import dev.tidemark.engine.process.EngineCall;
import dev.tidemark.engine.process.EngineCall.Close;
import dev.tidemark.engine.process.EngineCall.Free;
import dev.tidemark.engine.process.EngineException;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** What an engine must do. Each rule is tried on a new process. */
public enum Rule {
  WHOLE_VIEW("A search reads each of its view's segments once, and no other that is loaded.") {
    @Override
    void check(Trial trial) {
      trial.load(0, 1, 2, 3);
      trial.open("a", 0, 0, 1, 2);
      trial.expect("a", "With one view open");
    }
  },

  SHARDS(
      "A search reads only the shards asked for, and their partial results merge in any order.") {
    @Override
    void check(Trial trial) {
      trial.load(0, 1, 2);
      trial.open("a", 0, 0, 1, 2);
      RawJson even = trial.must(trial.searching("a", List.of(0)));
      RawJson odd = trial.must(trial.searching("a", List.of(1)));
      trial.expect("a", List.of(0), List.of(even), "Searched alone");
      trial.expect("a", BOTH_SHARDS, List.of(even, odd), "Searched apart and merged");
      trial.expect("a", BOTH_SHARDS, List.of(odd, even), "Merged in reverse");
    }
  },

  EMPTY_VIEW("A view with no segments can be opened and searched.") {
    @Override
    void check(Trial trial) {
      trial.open("a", 0);
      trial.expect("a", "With nothing loaded");
    }
  },

  RIGHT_VIEW(
      "A search is answered from the view that it names, however many are open or asked at once.") {
    @Override
    void check(Trial trial) {
      trial.load(0, 1, 2, 3, 4);
      trial.open("v0", 0, 0, 1);
      trial.open("v1", 0, 0, 1, 2);
      trial.open("v2", 0, 3, 4);
      var calls =
          IntStream.range(0, 60).mapToObj(i -> trial.searching("v" + i % 3, BOTH_SHARDS)).toList();
      var replies = calls.stream().map(trial.engine::call).toList();
      for (int i = 0; i < calls.size(); i++) {
        RawJson partial = trial.await(calls.get(i), replies.get(i));
        trial.expect(calls.get(i).view(), BOTH_SHARDS, List.of(partial), "With three views open");
      }
    }
  },

  ORDER("Which of two rows is newer follows from change alone, in each view anew.") {
    @Override
    void check(Trial trial) {
      trial.load(0, 2, Trial.REWRITE);
      trial.openInOrder("a", List.of(0, 2, Trial.REWRITE), List.of(8L, 9L, 10L), 0);
      trial.openInOrder("b", List.of(0, 2, Trial.REWRITE), List.of(10L, 9L, 9L), Trial.REWRITE);
      trial.openInOrder("c", List.of(Trial.REWRITE, 0), List.of(10L, 8L), 0);
      trial.open("d", 0, 0);
      trial.expect("a", "With segment 6 over segment 0, which has the same ids");
      trial.expect(
          "b",
          "With segment 6 listed last but older than segment 0, as a compaction's output may be");
      trial.expect("c", "With the newest segment listed first");
      trial.expect("d", "Without the segment that hides it in other views");
    }
  },

  UNKNOWN_VIEW("A search of a view that is closed or was never opened fails.") {
    @Override
    void check(Trial trial) {
      trial.mustFail(trial.searching("a", BOTH_SHARDS), "in a process that holds nothing");
      trial.load(0, 1);
      trial.open("a", 0, 0);
      trial.open("b", 0, 1);
      trial.must(new Close("a"));
      trial.mustFail(trial.searching("a", BOTH_SHARDS), "after that view was closed");
    }
  },

  NO_EARLY_FREE("An object stays loaded until it is freed, whichever views are closed.") {
    @Override
    void check(Trial trial) {
      trial.load(0, 1, 2);
      trial.open("a", 0, 0, 1);
      trial.open("b", 0, 1, 2);
      trial.must(new Close("a"));
      trial.expect("b", "After closing a view that shared segment 1");
      trial.must(new Close("b"));
      trial.open("c", 0, 0, 1, 2);
      trial.expect("c", "After closing every earlier view");
    }
  },

  FREE_IN_USE("A free of an object that an open view has fails, and harms nothing.") {
    @Override
    void check(Trial trial) {
      trial.load(0, 1);
      trial.open("a", 0, 0, 1);
      trial.mustFail(
          new Free(Trial.object(0)),
          "while a view has that object, so either it freed early or it reported a failed free as done");
      trial.expect("a", "After a refused free");
      trial.must(new Close("a"));
      trial.must(new Free(Trial.object(0)));
    }
  },

  FREE_IS_DONE("After a free that succeeded the object is gone, and can be loaded again.") {
    @Override
    void check(Trial trial) {
      trial.load(0, 1);
      trial.open("a", 0, 0, 1);
      trial.expect("a", "Before any free");
      trial.open("b", 0, 1);
      trial.must(new Close("a"));
      trial.must(new Free(Trial.object(0)));
      if (trial.holdsFile(Trial.object(0))) {
        throw new Broken(
            "a free was reported as done, and the object's file is still mapped or open");
      }
      trial.mustFail(trial.opening("c", 0, 0), "with an object whose free was reported as done");
      trial.expect("b", "After freeing another segment");
      IntStream.range(0, trial.indexBuilds()).forEach(i -> trial.must(new Free(Trial.index(0, i))));
      trial.load(0);
      trial.open("d", 0, 0, 1);
      trial.expect("d", "After loading a freed segment again");
    }
  },

  INDEX_SWAP("A segment's index is an object of its own, which is replaced and freed without it.") {
    @Override
    void check(Trial trial) {
      if (trial.indexBuilds() < 2) {
        return;
      }
      trial.load(0);
      trial.open("old", 0, 0);
      trial.open("new", 1, 0);
      trial.expect("old", "Beside a view with another index");
      trial.mustFail(new Free(Trial.index(0, 0)), "while a view has that index");
      trial.must(new Close("old"));
      trial.must(new Free(Trial.index(0, 0)));
      trial.expect("new", "After freeing the old index");
    }
  },

  BAD_INPUT(
      "A bad query gets the error -32602, a missing file gets any error, and the engine goes on.") {
    @Override
    void check(Trial trial) {
      trial.load(0);
      trial.open("a", 0, 0);
      var nonsense = new RawJson("[{\"no query\": [[null]]}]".getBytes(UTF_8));
      var search = new EngineCall.Search("a", BOTH_SHARDS, nonsense, 10_000);
      if (trial.mustFail(search, "with a query that means nothing")
          != EngineException.Kind.BAD_INPUT) {
        throw new Broken("a query that means nothing failed with another code than -32602");
      }
      String absent = trial.fileOf("absent").toString();
      trial.mustFail(
          new EngineCall.Load("absent", absent, 1, trial.settings()), "with no such file");
      trial.expect("a", "After bad input");
    }
  },

  EXITS("The engine exits when its input ends, so that it never outlives its node.") {
    @Override
    void check(Trial trial) throws IOException {
      trial.load(0);
      trial.engine.hangUp();
      if (trial
          .engine
          .ended()
          .copy()
          .completeOnTimeout("", 10, TimeUnit.SECONDS)
          .join()
          .isEmpty()) {
        throw new Broken("it still runs 10 s after its input ended");
      }
    }
  };

  /** How many samples the rules use. */
  static final int SEGMENTS = Trial.REWRITE + 1;

  private final String text;

  Rule(String text) {
    this.text = text;
  }

  /** Throws {@link Broken} if the engine breaks it. */
  abstract void check(Trial trial) throws IOException;

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public String text() {
    return text;
  }
}
