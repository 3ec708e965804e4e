package dev.tidemark.cli.imports;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import dev.tidemark.api.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** A feed or an export in XML. The repeated element is a row, and {@code <g:price>} its price. */
final class XmlRows implements RowReader {
  /** The elements below the root that hold nothing else that could be a row. */
  private static final Set<List<String>> FEEDS = Set.of(List.of("channel"), List.of("products"));

  private final ReadOptions options;
  private final @Nullable String element;
  private final XMLStreamReader in;

  XmlRows(BufferedReader text, ReadOptions options) throws IOException {
    this.options = options;
    var wrapper = new Wrapper(options);
    Wrapper.peek(text, start -> lookAtElements(start, wrapper));
    element = wrapper.rows();
    try {
      in = open(text);
    } catch (XMLStreamException e) {
      throw bad(e);
    }
  }

  /**
   * Paths start below the root. It stops at a usual row, since a stream's next may be long in
   * coming.
   */
  private static void lookAtElements(Reader start, Wrapper wrapper) {
    var path = new ArrayList<String>();
    try {
      XMLStreamReader in = open(start);
      while (in.next() != START_ELEMENT) {
        // The prolog.
      }
      for (int event = in.next();
          (event != END_ELEMENT || !path.isEmpty()) && path.size() <= Limits.MAX_NESTING;
          event = in.next()) {
        if (event == START_ELEMENT) {
          noteElement(in, path, wrapper);
        } else if (event == END_ELEMENT) {
          boolean isRow = wrapper.hasId(path) && Wrapper.isUsual(path.getLast());
          path.removeLast();
          if (isRow && (path.isEmpty() || FEEDS.contains(path))) {
            return;
          }
        }
      }
    } catch (XMLStreamException _) {
      // The look has ended. If the text is at fault, reading it will say where.
    }
  }

  private static void noteElement(XMLStreamReader in, List<String> path, Wrapper wrapper) {
    if (wrapper.isId(in.getLocalName())) {
      wrapper.sawIdIn(path);
    }
    path.add(in.getLocalName());
    wrapper.sawOne(path);
    for (int i = 0; i < in.getAttributeCount(); i++) {
      if (wrapper.isId(in.getAttributeLocalName(i))) {
        wrapper.sawIdIn(path);
      }
    }
  }

  private static XMLStreamReader open(Reader text) throws XMLStreamException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // The JDK counts each &amp; against limits that are meant for the entities of a DTD.
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    return factory.createXMLStreamReader(text);
  }

  @Override
  public @Nullable RawRow next() {
    try {
      while (in.hasNext()) {
        if (in.next() == START_ELEMENT && in.getLocalName().equals(element)) {
          long line = in.getLocation().getLineNumber();
          var row = new RowBuilder();
          read("", 0, row);
          return row.build(line);
        }
      }
      return null;
    } catch (XMLStreamException e) {
      throw bad(e);
    }
  }

  /** Reads the element that has just started. Its attributes are columns below it. */
  private void read(String column, int depth, RowBuilder row) throws XMLStreamException {
    String prefix = column.isEmpty() ? "" : column + ".";
    for (int i = 0; i < in.getAttributeCount(); i++) {
      row.add(prefix + in.getAttributeLocalName(i), options.cell(in.getAttributeValue(i), false));
    }
    var text = new StringBuilder();
    for (int event = in.next(); event != END_ELEMENT; event = in.next()) {
      if (depth > Limits.MAX_NESTING || text.length() > Limits.MAX_ROW_BYTES) {
        throw new XMLStreamException("the item is too long or too deep", in.getLocation());
      } else if (event == START_ELEMENT) {
        read(prefix + in.getLocalName(), depth + 1, row);
      } else if (event == CHARACTERS || event == CDATA) {
        text.append(in.getText());
      }
    }
    if (!text.toString().isBlank()) {
      row.add(column.isEmpty() ? "text" : column, options.cell(text.toString().strip(), false));
    }
  }

  private static ImportException bad(XMLStreamException e) {
    long line = e.getLocation() == null ? 1 : e.getLocation().getLineNumber();
    return new ImportException(
        line, "bad XML: " + String.valueOf(e.getMessage()).replaceFirst("(?s).*Message: ", ""), e);
  }
}
