package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Residency;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What a {@link Mutant} is put through. Each trial gives its first failure, or "passed". */
final class Trials {
  private Trials() {}

  static <S extends Script> String of(S script, Consumer<S> steps) {
    try {
      steps.accept(script);
      return "passed";
    } catch (Violation | AssertionError e) {
      return e.getMessage().strip().replaceAll("\\s+", " ") + "; " + script;
    }
  }

  private static String seeds(Seeds.Kind kind) {
    for (int seed = 0; seed < 1_000; seed++) {
      Throwable failure = Seeds.run(seed, kind, null).failure();
      if (failure != null) {
        return failure.getMessage() + "; seed " + seed;
      }
    }
    return "passed";
  }

  private static String overfilled(Residency residency) {
    return of(
        new Script() {},
        script -> {
          script.cluster(1, 20 * Script.MB);
          var spec = Client.spec(Script.SHOP, 1, 1).withResidency(residency);
          script.sim.call(new Call.Create(spec, 0));
          for (int id = 0; id < 30; id++) {
            script.write(Script.SHOP, IntStream.of(id), Script.MB);
            script.run(Script.SECOND);
          }
        });
  }

  static final class Overfilled implements Supplier<String> {
    @Override
    public String get() {
      return overfilled(Residency.MEMORY);
    }
  }

  static final class OverfilledSleeper implements Supplier<String> {
    @Override
    public String get() {
      return overfilled(Residency.ON_DEMAND);
    }
  }

  static final class RandomSeeds implements Supplier<String> {
    @Override
    public String get() {
      return seeds(Seeds.Kind.FAULTS);
    }
  }

  static final class TailSeeds implements Supplier<String> {
    @Override
    public String get() {
      return seeds(Seeds.Kind.TAILS);
    }
  }

  static final class TailCallSeeds implements Supplier<String> {
    @Override
    public String get() {
      return seeds(Seeds.Kind.TAIL_CALLS);
    }
  }

  static final class PatchSeeds implements Supplier<String> {
    @Override
    public String get() {
      return seeds(Seeds.Kind.PATCHES);
    }
  }

  /** Loaded seeds under just these strains. */
  static String strained(int writeGapMs, LoadedRun.Strain... strains) {
    return strained(12, writeGapMs, strains);
  }

  static String strained(int seeds, int writeGapMs, LoadedRun.Strain... strains) {
    for (int seed = 0; seed < seeds; seed++) {
      try {
        new LoadedRun(seed).under(writeGapMs, strains).run();
      } catch (Violation e) {
        return e.getMessage() + "; seed " + seed;
      }
    }
    return "passed";
  }

  static final class RestartUnderLoad implements Supplier<String> {
    @Override
    public String get() {
      // Only one seed in six has a copy that opens more slowly than its versions follow.
      return strained(24, 15, LoadedRun.Strain.RESTART);
    }
  }

  /** Gives the first failure of each kind. */
  static final class CallSeeds implements Supplier<String> {
    @Override
    public String get() {
      var failures = new TreeMap<String, String>();
      for (int seed = 0; seed < 100; seed++) {
        Throwable failure = Seeds.run(seed, Seeds.Kind.CALLS, null).failure();
        if (failure != null) {
          String message = String.valueOf(failure.getMessage());
          failures.putIfAbsent(message.replaceAll("\\d+| of c.", ""), message + "; seed " + seed);
        }
      }
      return failures.isEmpty() ? "passed" : failures.values().toString();
    }
  }

  static final class HeatUnderLoad implements Supplier<String> {
    @Override
    public String get() {
      return strained(300, LoadedRun.Strain.HEAT);
    }
  }

  static final class WriteBesideHeat implements Supplier<String> {
    @Override
    public String get() {
      return of(new HeatTest(), HeatTest::aWriteEvictsTheCopiesForHeatThatAreInItsWay);
    }
  }

  static final class DrainUnderLoad implements Supplier<String> {
    @Override
    public String get() {
      return strained(300, LoadedRun.Strain.DRAIN);
    }
  }

  static final class RoomForOneCopy implements Supplier<String> {
    @Override
    public String get() {
      return strained(300, LoadedRun.Strain.ROOM_FOR_ONE_COPY);
    }
  }

  static final class SickWorker implements Supplier<String> {
    @Override
    public String get() {
      return strained(
          300, LoadedRun.Strain.SICK_WORKER, LoadedRun.Strain.REINDEX, LoadedRun.Strain.REWRITE);
    }
  }

  static final class LateOffer implements Supplier<String> {
    @Override
    public String get() {
      return of(new VersionFailuresTest(), VersionFailuresTest::anOfferFromAnEarlierTermIsIgnored);
    }
  }

  static final class Churn implements Supplier<String> {
    @Override
    public String get() {
      return of(new ChurnTest(), ChurnTest::aNinetySecondLoadFinishesWhileAnotherComesEverySixty);
    }
  }

  static final class Wave implements Supplier<String> {
    @Override
    public String get() {
      var withoutWrites =
          new MemoryTest() {
            @Override
            void keepWriting(long gapMs, String... collections) {}
          };
      return of(withoutWrites, t -> t.aCompactionWaveOfManyTimesTheFreeMemoryPassesThrough(85));
    }
  }

  static final class FailingFrees implements Supplier<String> {
    @Override
    public String get() {
      return of(
          new IndexSwapTest(),
          IndexSwapTest::fiveThousandSegmentsSwapDuringIngestWhileAFifthOfFreesFail);
    }
  }
}
