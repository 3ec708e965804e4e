package dev.tidemark.store;

/** What has been heard of the requests to complete one upload in parts. Any thread may use it. */
final class Completion {
  private int sent;
  private int refused;
  private long reads;

  synchronized void sending() {
    sent++;
  }

  synchronized void refused() {
    refused++;
  }

  /** S3 sends white space while it joins the parts, which can take minutes. */
  synchronized void replyGoesOn() {
    reads++;
  }

  synchronized long progress() {
    return reads;
  }

  /** Whether each was refused. If one may still be under way, an abort could spoil its file. */
  synchronized boolean wasRefused() {
    return sent > 0 && refused == sent;
  }
}
