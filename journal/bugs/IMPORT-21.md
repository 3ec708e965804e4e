# IMPORT-21: Japanese names became keywords

**Found by** a model that tried other systems' public reports. Rank 1.

**How it showed.** No product of a Japanese marketplace's export was found by a word of its name.

**Cause.** A column was text if its values had two words with a space between them, or if its name was English. The pattern also wanted two letters in a row, which Hindi's vowel signs break.

**Fix.** In a script without spaces, two letters count as a phrase. Marks count as letters. The usual headers for a product's name and for a brand or category are known in Chinese, Japanese, Korean and Thai, since variants repeat a name and a short file repeats no brand.

**Cost.** A column of short labels that seldom repeat, under an unknown header, becomes text. That error shows, since a facet refuses the field. The other one hid products.

**Test.** `ExportsTest.phrasesAreTextInAnyScript` and `soIsAColumnOfNamesThatVariantsRepeat`.
