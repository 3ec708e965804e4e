package dev.tidemark.core.entry;

import java.util.concurrent.atomic.AtomicInteger;

/** A count that starts at one and, once it has reached zero, never rises again. */
public final class References {
  private final AtomicInteger count = new AtomicInteger(1);
  private final Runnable atZero;

  /** {@code atZero} runs once, on the thread that releases the last reference. */
  public References(Runnable atZero) {
    this.atZero = atZero;
  }

  /** Takes a reference, unless the last one is gone. */
  public boolean tryAcquire() {
    return count.getAndUpdate(n -> n == 0 ? 0 : n + 1) > 0;
  }

  /** Takes another reference, for a caller that holds one. */
  public void acquire() {
    if (!tryAcquire()) {
      throw new IllegalStateException("the last reference is gone");
    }
  }

  public void release() {
    int left = count.decrementAndGet();
    if (left < 0) {
      throw new IllegalStateException("a reference was released twice");
    }
    if (left == 0) {
      atZero.run();
    }
  }

  public boolean held() {
    return count.get() > 0;
  }
}
