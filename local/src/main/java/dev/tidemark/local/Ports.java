package dev.tidemark.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free loopback ports. They lie below the range that kernels use for outgoing connections,
 * one of which could otherwise take a process's port while it is down.
 */
public final class Ports {
  private static final int FIRST = 10_240;
  private static final int COUNT = 22_000;

  private static int cursor = ThreadLocalRandom.current().nextInt(COUNT);

  private Ports() {}

  /** A free port that this JVM has not handed out lately, and that is not in {@code taken}. */
  public static synchronized int next(Set<Integer> taken) {
    for (int tries = 0; tries < COUNT; tries++) {
      cursor = (cursor + 1) % COUNT;
      int port = FIRST + cursor;
      if (!taken.contains(port) && isFree(port)) {
        return port;
      }
    }
    throw new LocalClusterException("no loopback port is free");
  }

  static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(Member.HOST), port));
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
