"""Formats the tables of a report."""


def print_table(title: str, header: list[str], rows: list[list[str]]) -> None:
    if rows:
        print(f"\n{title}:\n")
        for cells in [header, ["---"] * len(header), *rows]:
            print(f"| {' | '.join(cells)} |")


def format_number(value: float) -> str:
    return f"{value:,.{0 if value >= 100 else 1 if value >= 1 else 2}f}"


def format_spread(values_by_host: dict[str, float]) -> str:
    """Returns the median, the 90th percentile and the largest value, with the index of the host that has it."""
    ranked = sorted((value, name) for name, value in values_by_host.items())
    if len(ranked) <= 1:
        return "".join(format_number(value) for value, _ in ranked)
    quantiles = (ranked[round(share * (len(ranked) - 1))][0] for share in (0.5, 0.9, 1))
    return f"{'; '.join(map(format_number, quantiles))} (#{ranked[-1][1].split()[-1]})"
