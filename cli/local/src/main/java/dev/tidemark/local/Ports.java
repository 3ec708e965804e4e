package dev.tidemark.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds free loopback ports. They lie below the range that kernels use for outgoing connections,
 * one of which could otherwise take a process's port while it is down. In some sandboxes that range
 * starts as low as 16,384. The properties {@code tidemark.ports.first} and {@code
 * tidemark.ports.count} choose another range.
 */
public final class Ports {
  private static final int BLOCK_PORTS = 100;
  private static final int FIRST = Integer.getInteger("tidemark.ports.first", 10_240);
  private static final int BLOCKS = Integer.getInteger("tidemark.ports.count", 6_100) / BLOCK_PORTS;

  /**
   * Each holds the first port of a block until this JVM ends. Other JVMs then leave the whole block
   * alone, including ports that are chosen but not yet bound.
   */
  private static final List<Socket> CLAIMS = new ArrayList<>();

  private static final Deque<Integer> UNUSED = new ArrayDeque<>();

  private Ports() {}

  /** A free port that this JVM has not handed out before, and that is not in {@code taken}. */
  public static synchronized int next(Set<Integer> taken) {
    while (true) {
      if (UNUSED.isEmpty()) {
        claimBlock();
      }
      int port = UNUSED.remove();
      if (!taken.contains(port) && isFree(port)) {
        return port;
      }
    }
  }

  /** The lowest free port above {@code port} that is not in {@code taken}. */
  static int firstAbove(int port, Set<Integer> taken) {
    return IntStream.rangeClosed(port + 1, 65_535)
        .filter(each -> !taken.contains(each) && isFree(each))
        .findFirst()
        .orElseThrow(() -> new LocalClusterException("no port above " + port + " is free"));
  }

  /**
   * Whether a cluster may have a port of its last run again. One that merely looks free may just
   * have been chosen by another JVM, whose processes have yet to bind it.
   */
  static synchronized boolean reclaim(int port) {
    int block = Math.floorDiv(port - FIRST, BLOCK_PORTS);
    int first = FIRST + block * BLOCK_PORTS;
    boolean held = CLAIMS.stream().anyMatch(claim -> claim.getLocalPort() == first);
    UNUSED.remove(port);
    return (block < 0 || block >= BLOCKS || held || claim(first)) && isFree(port);
  }

  private static void claimBlock() {
    int start = ThreadLocalRandom.current().nextInt(BLOCKS);
    for (int i = 0; i < BLOCKS; i++) {
      int first = FIRST + (start + i) % BLOCKS * BLOCK_PORTS;
      if (claim(first)) {
        IntStream.range(first + 1, first + BLOCK_PORTS).forEach(UNUSED::add);
        return;
      }
    }
    throw new LocalClusterException("no loopback port is free");
  }

  private static boolean claim(int port) {
    var socket = new Socket();
    try {
      socket.bind(address(port));
      CLAIMS.add(socket);
      return true;
    } catch (IOException taken) {
      // An unbound socket is released once it is unreachable.
      return false;
    }
  }

  private static InetSocketAddress address(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(LocalMember.HOST), port);
  }

  static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.bind(address(port));
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
