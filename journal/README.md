# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what
went wrong on the way. Figures here belong to the day they were taken. Current ones are in
[docs/performance.md](../docs/performance.md). Start with [why-this-design.md](why-this-design.md).
