package dev.tidemark.local;

/** One machine's share of a cluster that spans several. */
public record Share(Topology topology, Topology.Machine machine) {}
