package dev.tidemark.local;

/** One machine's share of a cluster that spans several. */
public record MachineShare(Topology topology, Topology.Machine machine) {}
