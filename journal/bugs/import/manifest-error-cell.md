# A manifest row that starts with `#N/A` was dropped

- **Found by:** an independent model tester of the importer.
- **Symptom:** A spreadsheet whose group lookup had failed for one row imported without that file, and `import` and `import-status
  --wait` exited with 0.
- **Cause:** Every line that starts with `#` was a comment, in CSV and in the text form, which a tab-separated export without a header
  has.
- **Fix:** In CSV a comment needs a space after `#`, or no delimiter. The text form documents `#` comments, so it refuses only the shapes
  of error values. A CSV row that was commented out as `#group,path` is now an error.
- **Test:** `cli.TestSpreadsheetErrorValueIsNoComment`.
