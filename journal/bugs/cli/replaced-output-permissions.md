# A replaced output file lost its permissions

- **Found by** an independent model tester, as a lead.
- **Symptom:** `snapshot get`, `read --output-dir` and `import --remaining` replaced a file of mode 0600 with one of 0644.
- **Cause:** The temporary file had the default mode.
- **Fix:** It is created with 0600, and gets the replaced file's mode before the first byte. Where permitted it also gets the owner and group,
  so that root's output stays readable for a service. Another user's file in a sticky directory passes on nothing. ACLs are not copied.
  Certificates and keys already had explicit modes. The files inside a backup directory keep the default mode.
- **Test:** `localfile.TestReplacementKeepsPermissions`.
