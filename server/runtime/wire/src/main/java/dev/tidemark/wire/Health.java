package dev.tidemark.wire;

import dev.tidemark.model.status.WriteTrouble;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a process's parts have to say of themselves. It shows on {@code /readyz}, in the log, and in
 * the cluster's status. Each source answers from memory, on any thread.
 */
public final class Health {
  private static final Logger LOG = LoggerFactory.getLogger(Health.class);

  public static final String RELEASE =
      Objects.requireNonNullElse(
          Health.class.getPackage().getImplementationVersion(), "(unpackaged)");

  /** What a process tells the coordinators. */
  public record Report(
      String release, List<String> warnings, List<WriteTrouble> writes, boolean ready) {
    public static final Topic<Report> TOPIC = Topic.of(8, Report.class);
  }

  private final List<Supplier<Optional<String>>> requirements = new CopyOnWriteArrayList<>();
  private final List<Supplier<Optional<String>>> warnings = new CopyOnWriteArrayList<>();
  private volatile Report report = new Report(RELEASE, List.of(), List.of(), false);
  private volatile BooleanSupplier ready = () -> false;
  private volatile Supplier<List<WriteTrouble>> writes = List::of;

  /** The process is not ready while {@code obstacle} gives a reason, which is also a warning. */
  public Health require(Supplier<Optional<String>> obstacle) {
    requirements.add(obstacle);
    return warn(obstacle);
  }

  /** Like {@link #require}, for a process whose release cannot join. That explains all else. */
  public Health requireRelease(Supplier<Optional<String>> conflict) {
    Supplier<Optional<String>> obstacle =
        () -> conflict.get().map("this release cannot join the cluster: "::concat);
    requirements.addFirst(obstacle);
    return warn(obstacle);
  }

  public Health warn(Supplier<Optional<String>> warning) {
    warnings.add(warning);
    return this;
  }

  /** For a process that answers clients' writes. */
  public void watchWrites(Supplier<List<WriteTrouble>> troubles) {
    writes = troubles;
  }

  /** Gives what else its readiness probe asks, for the {@link Report}. */
  public void watchReadiness(BooleanSupplier probe) {
    ready = probe;
  }

  public Optional<String> whyNotReady() {
    return reasons(requirements).findFirst();
  }

  public Report report() {
    return report;
  }

  /** Asks every source, and logs what is new. One thread calls it, about once a second. */
  void review() {
    List<String> now = reasons(warnings).distinct().toList();
    if (now.size() > report.warnings().size()) {
      now.forEach(warning -> LOG.warn("{}", warning));
    }
    report =
        new Report(RELEASE, now, writes.get(), whyNotReady().isEmpty() && ready.getAsBoolean());
  }

  private static Stream<String> reasons(List<Supplier<Optional<String>>> sources) {
    return sources.stream().flatMap(source -> source.get().stream());
  }
}
