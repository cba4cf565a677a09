"""Finding nodes, and getting calls to them."""
