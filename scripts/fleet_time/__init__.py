"""Says where the time goes when a large fleet starts, loses a site and regains it."""
