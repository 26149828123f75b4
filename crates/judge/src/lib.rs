//! Checks a run against Neap's promises and writes the report.
