//! Neap's protocol core in virtual time.
