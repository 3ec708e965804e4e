package dev.tidemark.cli.imports;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.parser.Parser;

/** Turns the HTML of a shop's export into the words that its page would show. */
final class Markup {
  /** A tag that is closed, or that needs no closing. So {@code Oak <ash>} has none. */
  private static final Pattern TAG = Pattern.compile("(?i)</[a-z][a-z0-9]*>|<(br|hr|img|p|li)[\\s/>]");

  private static final Pattern BLOCK_FIRST =
      Pattern.compile("(?i)<(p|div|span|ul|ol|h[1-6]|table|section|meta|html)[\\s>]");
  private static final Pattern ENTITY = Pattern.compile("&(#\\d+|#[xX]\\p{XDigit}+|[a-zA-Z]\\w+);");

  private Markup() {}

  /** Whether it is HTML whatever its column is called. A title may well speak of a tag. */
  static boolean isDocument(String text) {
    return text.startsWith("<") && BLOCK_FIRST.matcher(text).lookingAt() && TAG.matcher(text).find();
  }

  /**
   * @param page whether its column is one that shops write HTML in
   * @param exported whether it is from a table or a feed, where even titles have entities
   */
  static String shown(String text, boolean page, boolean exported) {
    if (page ? text.indexOf('<') >= 0 && TAG.matcher(text).find() : isDocument(text)) {
      // WooCommerce writes a line break as a backslash and an n.
      return Jsoup.parseBodyFragment(text.replace("\\n", " ")).body().text();
    } else if ((page || exported) && text.indexOf('&') >= 0) {
      return ENTITY.matcher(text).replaceAll(one -> Matcher.quoteReplacement(Parser.unescapeEntities(one.group(), true)));
    }
    return text;
  }
}
