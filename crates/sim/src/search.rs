//! A seeded search.
