/**
 * Reads files of rows as people and spreadsheets save them, and saves them in batches.
 *
 * <p>{@code docs/import.md} is the user's guide. These finer rules hold too.
 *
 * <p><b>Names.</b> A second {@code Image} fills {@code image_2}. Columns that differ only by a
 * symbol get its name, so {@code Price (€)} beside {@code Price ($)} fills {@code price_euro}.
 * Names are cut to 64 characters. {@code --rename} and {@code --ignore} also take an XML name with
 * its prefix, and a column such as {@code _delete}, which then says nothing of its line.
 *
 * <p><b>Tables.</b> The header must be in the first 20 lines, unless {@code --header-line} names
 * it. A second, different header is refused if it repeats several of the first one's names, or has
 * usual ones such as {@code sku} and {@code name}. {@code --format csv} says that such a line is a
 * row, and that a quoted value may have lines that look like rows. A patch of Shopify variants
 * shares only the product's usual columns, such as the title, among them.
 *
 * <p><b>Values.</b> A unit is dropped if the header names it, as in {@code Weight (kg)}, and
 * otherwise makes the column a keyword. A code that a spreadsheet rounded, such as {@code
 * 2.00123E+12}, gets a warning, or an error if it is an id.
 *
 * <p><b>Erasure.</b> A file is checked for erasures whole, before anything is saved, and so are a
 * stream's first rows. The rest of a stream is checked as it comes. An import into a draft is
 * compared with the collection too. Any line of an id that has no revision can name a field for it,
 * and a million ids are remembered for that.
 */
package dev.tidemark.cli.imports;
