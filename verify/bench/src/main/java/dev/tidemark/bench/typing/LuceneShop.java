package dev.tidemark.bench.typing;

import dev.tidemark.api.Boost;
import dev.tidemark.api.Filter;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.typing.Shop.Item;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.DoubleField;
import org.apache.lucene.document.FeatureField;
import org.apache.lucene.document.Field.Store;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.OrdinalMap;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.search.Weight;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;

/**
 * The shop in an ordinary Lucene index, searched on one thread with no query cache. Like us it
 * counts every match and reads its hits. It finds no other forms of a word, gives up no word,
 * allows a typo only where it is told of one, and breaks no ties by id.
 */
final class LuceneShop implements Closeable {
  private static final int LOADERS = 4;
  private static final List<String> TEXTS = List.of("title", "body");

  private final Directory directory;
  private final IndexSearcher searcher;
  private final Map<String, OrdinalMap> ordinals = new HashMap<>();

  /** With 0 rows, it opens the index that the folder has. */
  LuceneShop(Shop shop, int rows, Path folder) throws IOException {
    directory = new MMapDirectory(folder);
    var config = new IndexWriterConfig(new StandardAnalyzer()).setRAMBufferSizeMB(256);
    config.setOpenMode(
        rows == 0 ? IndexWriterConfig.OpenMode.APPEND : IndexWriterConfig.OpenMode.CREATE);
    try (var writer = new IndexWriter(directory, config)) {
      Parallel.forEach(
          IntStream.range(0, LOADERS).boxed().toList(),
          LOADERS,
          first -> load(writer, shop, first, rows));
    }
    searcher = new IndexSearcher(DirectoryReader.open(directory));
    searcher.setQueryCache(null);
    for (String facet : Shop.FACETS) {
      var values = new ArrayList<SortedSetDocValues>();
      for (LeafReaderContext leaf : searcher.getLeafContexts()) {
        values.add(DocValues.getSortedSet(leaf.reader(), facet));
      }
      ordinals.put(facet, OrdinalMap.build(null, values.toArray(SortedSetDocValues[]::new), 0.25f));
    }
  }

  private static void load(IndexWriter writer, Shop shop, int first, int rows) {
    try {
      for (int row = first; row < rows; row += LOADERS) {
        writer.addDocument(document(shop, row));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Document document(Shop shop, int row) {
    Item item = shop.item(row);
    var document = new Document();
    document.add(new StoredField("id", Shop.id(row)));
    document.add(new TextField("title", shop.text(item.title()), Store.YES));
    document.add(new TextField("body", shop.text(item.body()), Store.NO));
    for (int facet = 0; facet < Shop.FACETS.size(); facet++) {
      for (int value : item.keywords()[facet]) {
        document.add(new KeywordField(Shop.FACETS.get(facet), Shop.keyword(value), Store.NO));
      }
    }
    document.add(new KeywordField("family", Shop.keyword(row / Shop.FAMILY_ROWS), Store.NO));
    document.add(new KeywordField("stock", Boolean.toString(item.stock()), Store.NO));
    document.add(new DoubleField("price", item.price(), Store.YES));
    document.add(new DoubleField("rating", item.rating(), Store.NO));
    document.add(new DoubleField("popularity", (double) item.popularity(), Store.NO));
    document.add(new FeatureField("boosts", "popularity", (float) (1 + item.popularity())));
    return document;
  }

  /** Returns the number of matches. */
  long search(SearchRequest request, boolean hasTypo) throws IOException {
    Query query = query(request, hasTypo);
    int hits = request.offset() + request.limit();
    SortField[] keys = request.sort().stream().map(LuceneShop::sortField).toArray(SortField[]::new);
    TopDocs top =
        keys.length == 0
            ? searcher.search(query, new TopScoreDocCollectorManager(hits, Integer.MAX_VALUE))
            : searcher.search(
                query, new TopFieldCollectorManager(new Sort(keys), hits, Integer.MAX_VALUE));
    var stored = searcher.storedFields();
    for (ScoreDoc hit : top.scoreDocs) {
      Objects.requireNonNull(stored.document(hit.doc).get("title"));
    }
    if (!request.facets().isEmpty()) {
      countFacets(query);
    }
    return top.totalHits.value();
  }

  /** As Lucene's module of facets does: it notes the matches, and counts their global ordinals. */
  private void countFacets(Query query) throws IOException {
    Weight weight = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1);
    var counts = new int[Shop.FACETS.size()][Shop.BRANDS];
    for (LeafReaderContext leaf : searcher.getLeafContexts()) {
      var matches = new FixedBitSet(leaf.reader().maxDoc() + 1);
      Scorer scorer = weight.scorer(leaf);
      if (scorer != null) {
        matches.or(scorer.iterator());
      }
      for (int facet = 0; facet < counts.length; facet++) {
        count(Shop.FACETS.get(facet), leaf, matches, counts[facet]);
      }
    }
  }

  private void count(String facet, LeafReaderContext leaf, FixedBitSet matches, int[] counts)
      throws IOException {
    SortedSetDocValues values = DocValues.getSortedSet(leaf.reader(), facet);
    var global = Objects.requireNonNull(ordinals.get(facet)).getGlobalOrds(leaf.ord);
    for (int doc = matches.nextSetBit(0);
        doc != DocIdSetIterator.NO_MORE_DOCS;
        doc = matches.nextSetBit(doc + 1)) {
      for (int left = values.advanceExact(doc) ? values.docValueCount() : 0; left > 0; left--) {
        counts[(int) global.get(values.nextOrd())]++;
      }
    }
  }

  private static SortField sortField(dev.tidemark.api.Sort key) {
    boolean falling = key.order() == dev.tidemark.api.Sort.Order.DESC;
    return switch (key.field()) {
      case dev.tidemark.api.Sort.SCORE -> SortField.FIELD_SCORE;
      case "stock" -> KeywordField.newSortField("stock", falling, SortedSetSelector.Type.MIN);
      default -> DoubleField.newSortField(key.field(), falling, SortedNumericSelector.Type.MIN);
    };
  }

  private static Query query(SearchRequest request, boolean hasTypo) {
    var all = new BooleanQuery.Builder().add(new MatchAllDocsQuery(), Occur.FILTER);
    String typed = request.query() != null ? request.query() : request.text();
    String[] words = typed == null ? new String[0] : typed.split(" ", -1);
    for (int at = 0; at < words.length; at++) {
      Function<Term, Query> kind =
          hasTypo && at == 0
              ? term -> new FuzzyQuery(term, 1)
              : request.query() != null && at == words.length - 1
                  ? PrefixQuery::new
                  : TermQuery::new;
      String word = words[at];
      all.add(anyOf(TEXTS, field -> kind.apply(new Term(field, word))), Occur.MUST);
    }
    request.phrases().forEach(each -> all.add(phrase(each), Occur.FILTER));
    request.without().forEach(each -> all.add(phrase(each), Occur.MUST_NOT));
    request.scope().forEach(each -> all.add(filter(each), Occur.FILTER));
    request.filter().forEach(each -> all.add(filter(each), Occur.FILTER));
    for (Boost boost : request.boost()) {
      all.add(
          boost.filter() == null
              ? FeatureField.newLogQuery("boosts", "popularity", 1, 1)
              : anyOf(boost.filter(), LuceneShop::filter),
          Occur.SHOULD);
    }
    return all.build();
  }

  private static Query phrase(String words) {
    return anyOf(TEXTS, field -> new PhraseQuery(field, words.split(" ", -1)));
  }

  private static Query filter(Filter filter) {
    if (filter.any() != null) {
      return anyOf(filter.any(), LuceneShop::filter);
    }
    return filter.gte() instanceof Number low && filter.lt() instanceof Number high
        ? DoubleField.newRangeQuery(
            filter.field(), low.doubleValue(), Math.nextDown(high.doubleValue()))
        : KeywordField.newExactQuery(filter.field(), String.valueOf(filter.eq()));
  }

  private static <T> Query anyOf(List<T> parts, Function<T, Query> query) {
    var any = new BooleanQuery.Builder();
    parts.forEach(part -> any.add(query.apply(part), Occur.SHOULD));
    return any.build();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(searcher.getIndexReader(), directory);
  }
}
