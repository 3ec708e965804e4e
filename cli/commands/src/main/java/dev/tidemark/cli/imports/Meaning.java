package dev.tidemark.cli.imports;

import java.util.regex.Pattern;

/**
 * What a column's name says about it. Today's values are thin evidence for tomorrow's: prices may
 * all be whole, sizes all numbers, and no bar code may start with a zero yet.
 */
enum Meaning {
  /** Several values in a cell. */
  LIST(
      "^(product_)?(tags|categories|images|image_urls)(_x_y_z)?$"
          + "|^(product_websites|additional_images|up_?sells|cross_?sells"
          + "|grouped_products|(related|crosssell|upsell|associated)_skus|attribute_\\d+_value_s)$"),
  /** Perhaps several values in a cell. */
  PLURAL("[^su]s$"),
  /** A name for something, even if it is written in digits. */
  CODE(
      "(^|_)(sku|ean|ean13|gtin|upc|isbn|mpn|barcode|zip|postcode|phone|code)$"
          + "|^((shoe|clothing|dress|ring|eu|uk|us)_)*(size|sizes|größe|taille|talla)(_(eu|uk|us))?$"
          + "|^option\\d_value$"),
  /** What shoppers filter by, although a short file may have a different phrase in each row. */
  LABEL(
      "^(brand|vendor|manufacturer|category|availability|condition|colou?r|material)$"
          + "|^(ブランド名?|メーカー名?|カテゴリー?|カラー|素材|品牌|分类|分類|类别|類別|颜色|顏色|브랜드|카테고리|색상|แบรนด์|ยี่ห้อ|หมวดหมู่)$"),
  /** Text that a page shows, and that may be HTML. */
  PAGE("(^|_)(description|body|html)$"),
  DATE("(^|_)(date|datum|added|created|updated|modified|released|at|on)(_|$)"),
  PROSE(
      "^((product|item)_?)?(title|name)$|^text$"
          + "|^(商品|产品|產品|製品|宝贝)?(名|名称|名稱|标题|標題)$|^(品名|名前|タイトル|상품명|제품명|ชื่อ|ชื่อสินค้า)$"),
  PRICE("(^|_)(price|prices|cost|msrp|preis|prix|precio)$|(価格|単価|价格|價格|가격)$|^ราคา"),
  /** Always a whole number. */
  COUNT("(^|_)(id|stock|quantity|qty|count|year|position|rank|published|status)$|^(is|has)_"),
  /** A number in which a word is a mistake. */
  AMOUNT(
      "(^|_)(price|prices|cost|amount|weight|rating|stock|quantity|qty|count|preis|prix|precio)(_|$)"
          + "|(価格|単価|价格|價格|가격)(_|$)|^ราคา"),
  VECTOR("(^|_)(vec|vector|emb|embedding|embeddings)(_|$)");

  /** Where a word starts in salePrice. It may also be inside one, as in barCode. */
  private static final Pattern CAMEL_HUMP = Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})");

  private final Pattern names;

  Meaning(String names) {
    this.names = Pattern.compile(names);
  }

  boolean fits(String name) {
    return names.matcher(Columns.key(CAMEL_HUMP.matcher(name).replaceAll("_"))).find()
        || names.matcher(Columns.key(name)).find();
  }
}
