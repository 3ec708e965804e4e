package dev.tidemark.local;

/**
 * A process's identity and ports.
 *
 * @param port where other processes reach it
 * @param httpPort where clients, probes and scrapers reach it
 */
record LocalMember(Role role, String id, int port, int httpPort) {
  static final String HOST = "127.0.0.1";

  static final String FIRST_CELL = "first";

  static String cellName(int number) {
    return number == 1 ? FIRST_CELL : "cell" + number;
  }

  /** Such as {@code n1} in the first cell, and {@code cell2-n1} in the second. */
  static String id(String cell, Role role, int number) {
    return (cell.equals(FIRST_CELL) ? "" : cell + "-") + role.id(number);
  }

  String cell() {
    return id.contains("-") ? id.substring(0, id.indexOf('-')) : FIRST_CELL;
  }

  String address() {
    return HOST + ":" + port;
  }

  String url() {
    return "http://" + HOST + ":" + httpPort;
  }
}
