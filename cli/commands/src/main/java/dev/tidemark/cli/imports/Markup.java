package dev.tidemark.cli.imports;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.Entities;
import org.jsoup.parser.Parser;

/** Turns the HTML of a shop's export into the words that its page would show. */
final class Markup {
  /** A tag that is closed, or that needs no closing. So {@code Oak <ash>} has none. */
  private static final Pattern TAG =
      Pattern.compile("(?i)</[a-z][a-z0-9]*>|<(br|hr|img|p|li)[\\s/>]");

  /** The tags of a shop's editor. */
  private static final Pattern EDITORS_TAG =
      Pattern.compile("(?i)p|div|span|ul|ol|li|h[1-6]|table|a|b|i|u|em|strong|su[bp]|font|br");

  private static final Pattern FORMATTING =
      Pattern.compile("(?i)</(" + EDITORS_TAG + ")>|<br ?/?>");

  private static final Pattern BLOCK_FIRST =
      Pattern.compile("(?i)<(p|div|ul|ol|h[1-6]|table)[\\s>]");
  private static final Pattern ENTITY = Pattern.compile("&(#\\d+|#[xX]\\p{XDigit}+|[a-zA-Z]\\w+);");

  private static final Pattern SEMICOLON = Pattern.compile("(?:&(#?\\w{1,32}))?;");

  /** Unicode keeps these three for a program's own use, so no text has them. */
  private static final String RAISED = "\uFDD0";

  private static final String LOWERED = "\uFDD1";
  private static final String EDGE = "\uFDD2";
  private static final String MARK = "[" + RAISED + LOWERED + EDGE + "]";

  /** The elements that a page sets apart from their neighbours, and the mark of their start. */
  private static final Map<String, String> SET_APART =
      Map.of(
          "sup", RAISED, "sub", LOWERED, "small", EDGE, "del", EDGE, "ins", EDGE, "s", EDGE,
          "strike", EDGE);

  /** The start of a raised or lowered number that has a digit just before or after it. */
  private static final Pattern BESIDE_A_NUMBER =
      Pattern.compile(
          "(?<=\\d)%1$s*[%2$s](?=%3$s*[\\p{Pd}−+]?\\d)|[%2$s](?=\\d+%1$s+\\d)"
              .formatted(EDGE, RAISED + LOWERED, MARK));

  private static final Pattern AMID_DIGITS = Pattern.compile("(?<=\\d)" + MARK + "+(?=\\d)");

  /** Marks that stand between two spaces take one of those along. */
  private static final Pattern MARKS = Pattern.compile("(?<= )" + MARK + "+ |" + MARK + "+");

  private Markup() {}

  static boolean isFormatted(String text) {
    return text.indexOf('<') >= 0 && FORMATTING.matcher(text).find();
  }

  /**
   * A JSON string is what a program chose to write, so it is changed only if it is plainly a page.
   *
   * @param page whether its column is one that shops write HTML in
   * @param exported whether it is from a table or a feed, where even titles have markup
   */
  static String shown(String text, boolean page, boolean exported) {
    boolean html =
        page
            ? text.indexOf('<') >= 0 && TAG.matcher(text).find()
            : isFormatted(text) && (exported || BLOCK_FIRST.matcher(text).lookingAt());
    if (html) {
      // WooCommerce writes a line break as a backslash and an n.
      Element body = Jsoup.parseBodyFragment(text.replace("\\n", " ")).body();
      for (Element each : body.getAllElements()) {
        String start = SET_APART.get(each.normalName());
        if (start != null) {
          each.prependText(start).appendText(EDGE);
        }
      }
      return withDigitsApart(body.text());
    }
    String plain = page || exported ? withoutEntities(text) : text;
    // OpenCart escapes a whole description, tags and all.
    boolean escaped = text.startsWith("&lt;") && BLOCK_FIRST.matcher(plain).lookingAt();
    return escaped ? shown(plain, page, exported) : plain;
  }

  static String withoutEntities(String text) {
    return text.indexOf('&') < 0
        ? text
        : ENTITY
            .matcher(text)
            .replaceAll(
                one -> Matcher.quoteReplacement(Parser.unescapeEntities(one.group(), true)));
  }

  /** An element's text, with marks at its edges for {@link #withDigitsApart}. */
  static String marked(String element, String text) {
    String start = SET_APART.get(element.toLowerCase(Locale.ROOT));
    return start == null ? text : start + text + EDGE;
  }

  /** Digits that a page sets apart join no number: a price with raised cents is not 1999. */
  static String withDigitsApart(String text) {
    if (!text.contains(EDGE)) {
      return text;
    }
    String signed =
        BESIDE_A_NUMBER.matcher(text).replaceAll(at -> at.group().endsWith(RAISED) ? "^" : "_");
    return MARKS.matcher(AMID_DIGITS.matcher(signed).replaceAll(" ")).replaceAll("").strip();
  }

  static boolean isFormatting(String element) {
    return EDITORS_TAG.matcher(element).matches();
  }

  /** Cuts at each semicolon that ends no entity. That after a brand with an ampersand ends none. */
  static List<String> betweenSemicolons(String text) {
    var parts = new ArrayList<String>();
    int from = 0;
    for (Matcher end = SEMICOLON.matcher(text); end.find(); ) {
      String name = end.group(1);
      if (name == null || !(name.startsWith("#") || Entities.isNamedEntity(name))) {
        parts.add(text.substring(from, end.end() - 1));
        from = end.end();
      }
    }
    parts.add(text.substring(from));
    return parts;
  }
}
