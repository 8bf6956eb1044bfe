// Covers all JavaScript in the repository. Patterns are relative to its root, where .ci/run starts ESLint.
"use strict";

const js = require("@eslint/js");
const globals = require("globals");

const REPORT_SCRIPTS = ["internal/debug/htmlreport/*.js"];

module.exports = [
  js.configs.recommended,
  { rules: { eqeqeq: "error", "no-unused-vars": ["error", { argsIgnorePattern: "^_" }], "prefer-const": "error" } },
  { ignores: REPORT_SCRIPTS, languageOptions: { sourceType: "commonjs", globals: globals.node } },
  // page.html defines report.
  { files: REPORT_SCRIPTS, languageOptions: { sourceType: "script", globals: { ...globals.browser, report: "readonly" } } },
];
