package dev.tidemark.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProductTest {
  @Test
  void theQuickTestPassesBothFormsOfEveryWordOfATitleAndFewOthers() {
    int rows = 100_000;
    int passed = 0;
    for (int row = 0; row < rows; row++) {
      var product = new Product(row, 0, Hash.of(1, row));
      for (int position = 0; position < product.length(); position++) {
        int word = product.word(position);
        assertThat(product.mayHave(word) && product.mayHave(word ^ 1)).isTrue();
      }
      passed += product.mayHave(0) ? 1 : 0;
    }
    assertThat(passed).as("for the commonest word").isLessThan(rows / 5);
  }
}
