package dev.tidemark.cli.imports;

import java.util.List;

/**
 * An array of objects in a row, or an XML element that has attributes or elements, with its
 * namesakes.
 *
 * @param name as a column's, such as {@code variants}
 * @param members for each object, the column of each of its values, such as {@code variants.size}
 */
record ObjectArray(String name, List<List<String>> members) {}
