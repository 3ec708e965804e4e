package dev.tidemark.coordinator.trace;

import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.Stage;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A trace's spans, in two arrays. Tens of thousands of traces are kept and few are read, and the
 * collector would mark an object for each span.
 */
final class Spans extends AbstractList<ChangeTrace.Span> {
  private static final List<Stage> STAGES = List.of(Stage.values());
  private static final int USUAL_COUNT = 16;

  /** Each span's microseconds, times the number of stages, plus its stage's place among them. */
  private long[] timedStages = new long[USUAL_COUNT];

  private String[] processes = new String[USUAL_COUNT];
  private int size;

  /** Adds a span, or lengthens the last if that has the same stage and process. */
  @SuppressWarnings("EnumOrdinal") // It is never stored or sent.
  void extend(Stage stage, String process, long micros) {
    if (size == 0 || stageAt(size - 1) != stage || !processes[size - 1].equals(process)) {
      if (size == processes.length) {
        timedStages = Arrays.copyOf(timedStages, 2 * size);
        processes = Arrays.copyOf(processes, 2 * size);
      }
      timedStages[size] = stage.ordinal();
      processes[size++] = process;
    }
    timedStages[size - 1] += micros * STAGES.size();
  }

  private Stage stageAt(int index) {
    return STAGES.get(Math.floorMod(timedStages[index], STAGES.size()));
  }

  @Override
  public ChangeTrace.Span get(int index) {
    long micros = timedStages[Objects.checkIndex(index, size)] / STAGES.size();
    return new ChangeTrace.Span(stageAt(index), processes[index], micros / 1e3);
  }

  @Override
  public int size() {
    return size;
  }
}
