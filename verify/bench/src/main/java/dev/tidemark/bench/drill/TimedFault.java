package dev.tidemark.bench.drill;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Testbed;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.wire.FaultPlan;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Something that happens to one process at a stated time, written as in {@code kill:leader@20+5}.
 *
 * @param victim {@code leader}, {@code follower}, {@code worker}, {@code node} or a process's id
 * @param second from the end of the warm-up
 * @param seconds until it is undone
 */
record TimedFault(Action action, String victim, int second, int seconds) {
  /** The victim of a rolling restart, which is written {@code stop:all@20}. */
  static final String ALL = "all";

  private static final int DEFAULT_SECONDS = 5;
  private static final Pattern FORM =
      Pattern.compile(
          "(kill|stop|pause|cut|wipe):(leader|follower|worker|node|all|coordinators|[cwn]\\d+)@(\\d{1,6})(?:\\+(\\d{1,6}))?");

  enum Action {
    KILL,
    /** SIGTERM. */
    STOP,
    PAUSE,
    /** It exchanges nothing with the other processes. Clients and the store still reach it. */
    CUT,
    /** Of all the coordinators at once, as {@link LostCoordinators} has it. */
    WIPE
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static TimedFault parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()
        || (parts.group(2).equals(ALL) && !parts.group(1).equals("stop"))
        || parts.group(1).equals("wipe") != parts.group(2).equals("coordinators")) {
      throw new IllegalArgumentException(
          text + " is no fault: write one as in kill:leader@20, or pause:node@20+10");
    }
    return new TimedFault(
        Action.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
        parts.group(2),
        Integer.parseInt(parts.group(3)),
        parts.group(4) == null ? DEFAULT_SECONDS : Integer.parseInt(parts.group(4)));
  }

  /**
   * Does it, and returns once it is undone. {@code store} is the workload's conditions for that.
   */
  void inflictOn(LocalProcess process, String store) {
    Set<String> all = Set.of("*");
    switch (action) {
      case KILL -> process.kill();
      case WIPE -> process.wipe();
      case STOP -> process.stop();
      case PAUSE -> process.pause();
      case CUT -> process.setFaults(new FaultPlan(all, all, Map.of(), 0, store, Map.of()));
    }
    Clock.sleep(Duration.ofSeconds(seconds));
    switch (action) {
      case KILL, WIPE, STOP -> process.start();
      case PAUSE -> process.resume();
      case CUT -> process.setFaults(Testbed.storeFaults(store));
    }
  }

  String describe(LocalProcess process) {
    return "%s %s%s at %d s"
        .formatted(
            action.name().toLowerCase(Locale.ROOT),
            victim.equals(process.id()) ? "" : victim + " ",
            process.id(),
            second);
  }
}
