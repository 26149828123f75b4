# Rewrites Markdown tables as definition lists, which fit a terminal. The first column is the term, the last is
# its meaning, and any between follow the term with their headings.
!/^\|/ { row = 0; print; next }
{
    cells = split($0, cell, / *\| */)
    if (++row == 1) split($0, heading, / *\| */)
    if (row <= 2) next
    term = cell[2]
    for (i = 3; i < cells - 1; i++) term = term " (" (cell[i] == "required" ? "" : heading[i] ": ") cell[i] ")"
    print term "\n: " cell[cells - 1] "\n"
}
