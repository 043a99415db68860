! Runs EACH_RANK, which the includer defines, on `values` at its own rank.
select rank (values)
EACH_RANK(1)
EACH_RANK(2)
EACH_RANK(3)
EACH_RANK(4)
EACH_RANK(5)
EACH_RANK(6)
EACH_RANK(7)
EACH_RANK(8)
EACH_RANK(9)
EACH_RANK(10)
EACH_RANK(11)
EACH_RANK(12)
EACH_RANK(13)
EACH_RANK(14)
EACH_RANK(15)
end select
#undef EACH_RANK
