package dev.tidemark.local;

/**
 * A process's identity and ports.
 *
 * @param port where other processes reach it
 * @param httpPort where clients, probes and scrapers reach it
 */
record Member(Role role, String id, int port, int httpPort) {
  static final String HOST = "127.0.0.1";

  String address() {
    return HOST + ":" + port;
  }

  String url() {
    return "http://" + HOST + ":" + httpPort;
  }
}
