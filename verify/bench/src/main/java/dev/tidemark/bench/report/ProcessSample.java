package dev.tidemark.bench.report;

/**
 * The processes of one role during one second, as the operating system sees them.
 *
 * @param cpuSeconds used since the sample before
 * @param anonymousBytes resident memory that is neither file nor data: heap, code and buffers
 * @param mappings of data, which is in files or in a node's copies of them
 * @param mostMappedBytes the most data that any one of them has mapped
 */
public record ProcessSample(
    int processes,
    double cpuSeconds,
    long residentBytes,
    long anonymousBytes,
    long mappings,
    long mappedBytes,
    long mostResidentBytes,
    long mostMappedBytes) {
  public ProcessSample plus(ProcessSample other) {
    return new ProcessSample(
        processes + other.processes,
        cpuSeconds + other.cpuSeconds,
        residentBytes + other.residentBytes,
        anonymousBytes + other.anonymousBytes,
        mappings + other.mappings,
        mappedBytes + other.mappedBytes,
        Math.max(mostResidentBytes, other.mostResidentBytes),
        Math.max(mostMappedBytes, other.mostMappedBytes));
  }
}
