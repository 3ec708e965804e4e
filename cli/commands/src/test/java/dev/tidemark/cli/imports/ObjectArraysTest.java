package dev.tidemark.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An array of objects loses nothing in silence, and leaves nothing of the one that it replaces. */
class ObjectArraysTest extends FilesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'a','v':[{'size':'S','sale':5},{'size':'M'}]}",
        "{'id':'a','v':[{'size':'S','sale':null},{'size':'M','sale':5}]}",
        "{'id':'a','v':[{'size':'S','sale':[5,6]},{'size':'M','sale':[7]}]}",
        "{'id':'a','v':[{'sale':5},{'size':'M'}]}",
        "{'id':'a','v':[{'size':'S'},{'size':'M','sale':{'amount':5}}]}",
        "{'id':'a','v':{'all':[{'size':'S'},{'size':'M'},{'size':'L','sale':5}]}}",
        "{'id':'a','v':[[{'size':'S','sale':5},{'size':'M'}]]}",
        "<r><item id='a'><v size='S'/><v size='M' sale='5'/></item></r>",
        "<r><item id='a'><v><one><size>S</size><sale/></one><one><size>M</size><sale>5</sale></one></v></item></r>"
      })
  void objectsThatDifferInTheirKeysStopTheImport(String file) throws IOException {
    assertThatThrownBy(() -> read(file))
        .hasMessageContainingAll("line 1", "sale", "which of them", "--flatten \"v");
    assertThat(read(file, "--flatten=v")).singleElement().asString().contains("size", "sale");
    assertThat(read(file, "--ignore=v")).containsExactly("a {}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'a','p':[{'name':'Top','value':'black'},{'name':'Legs','value':'white'}]}",
        "{'id':'a','p':[{'attribute_code':'top','value':'black'},{'attribute_code':'legs','value':'white'}]}",
        "<r><item id='a'><p name='Top'>black</p><p name='Legs'>white</p></item></r>",
        "<r><item id='a'><p><P_NAME>Top</P_NAME><VAL>black</VAL></p><p><P_NAME>Legs</P_NAME><VAL>white</VAL></p></item></r>"
      })
  void soDoNamesWithValues(String file) throws IOException {
    assertThatThrownBy(() -> read(file)).hasMessageContainingAll("pairs", "--flatten \"p\"");
    assertThat(read(file, "--flatten=p")).singleElement().asString().contains("['black','white']");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'a','v':[{'size':'S','n':2},{'n':2,'size':'M'},{},{'size':'S','n':1}]}",
        "<r><item id='a'><v size='S' n='2'/><v size='M'><n>2</n></v><v size='S' n='1'/></item></r>"
      })
  void likeObjectsKeepTheirPlacesAndGetARemark(String file) throws IOException {
    assertThat(read(file)).containsExactly("a {'v.size':['S','M','S'],'v.n':[2.0,2.0,1.0]}");
    assertThat(doubts).filteredOn(doubt -> doubt.contains("pair of values")).hasSize(1);
  }

  @Test
  void nothingIsLostOfOneObjectOrOneKey() throws IOException {
    read("{'id':'a','v':[{'name':'S','value':5}],'w':[{'url':'x'},{},{'url':'y','alt':null}]}");
    read("{'id':'a','v':[{'size':'S','sale':5},{'size':'M'}]}", "--ignore=v.sale");
    read("<r><item id='a'><text>A <b>x <i>y</i></b> <b class='c'>z</b></text></item></r>");

    assertThat(doubts).noneMatch(doubt -> doubt.contains("pair of values"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'a','v':[{'size':'XL'}]}",
        "{'id':'a','v':[{'size':'XL'},{'size':'XXL'}]}",
        "<r><item id='a'><v><size>XL</size></v></item></r>",
        "<r><item id='a'><v size='XL'><sale/></v><v size='XXL'><sale/></v></item></r>"
      })
  void aPatchLeavesNoValueOfTheObjectsThatItReplaces(String file) throws IOException {
    for (String mode : List.of("--patch", "--upsert")) {
      assertThatThrownBy(() -> removedBy(file, "v.sale", mode))
          .hasMessageContainingAll("v.sale", "--flatten \"v\"", "--ignore v.sale");
      assertThat(removedBy(file, "v.sale", mode, "--flatten=v")).containsExactly("v.sale");
      assertThat(removedBy(file, "v.sale", mode, "--ignore=v.sale")).isEmpty();
      assertThat(removedBy(file, "v.sale", mode, "--ignore=v")).isEmpty();
    }
  }

  @Test
  void norOfAKeyWhoseFieldHasNoDot() throws IOException {
    String file = "{'id':'a','v':[{'size':'XL'%s}]}";

    assertThatThrownBy(() -> removedBy(file.formatted(""), "v_sale_price", "--patch"))
        .hasMessageContainingAll("v_sale_price", "give each a null");
    assertThat(removedBy(file.formatted(",'sale price':null"), "v_sale_price", "--patch"))
        .containsExactly("v_sale_price");
  }

  @Test
  void aPatchOfAPlainObjectOrOfOtherFieldsKeepsTheRest() throws IOException {
    assertThat(removedBy("{'id':'a','v':{'size':'XL'}}", "v.sale", "--patch")).isEmpty();
    assertThat(removedBy("{'id':'a','title':'x'}", "v.sale", "--patch", "--flatten=v")).isEmpty();
  }

  private List<String> removedBy(String file, String other, String... flags) throws IOException {
    List<Field> fields =
        Stream.of("title", "v.size", other).map(name -> Field.of(name, FieldType.KEYWORD)).toList();
    var removed = new ArrayList<String>();
    try (RowSource source = open(file, flags)) {
      source.forEach(define(fields), (row, _) -> removed.addAll(row.edit().removed()), () -> {});
    }
    return removed;
  }
}
