# CLI-33: `import` of a Parquet file advised another encoding

**Found by** a model that tried 0.5.0 with the files that users bring.

**Cause.** Any file with a zero byte in its first line was taken for UTF-16. Only zip archives were known by their first bytes.

**Fix.** `OtherFormats` names Parquet, Arrow, Avro, SQLite, old workbooks and three kinds of compression, also inside gzip, and says what to do. It only words the refusal, and reads none of them.

**Test.** `RowSourceTest.aFileThatIsNoTextIsCalledWhatItIs`.
