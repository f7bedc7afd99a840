# Draws the plots in PERFORMANCE.md from the tables beside this file: gnuplot plot.gp
set terminal svg size 720,400 font "sans,13" background "white"
set datafile separator ","
set key autotitle columnhead top left Left reverse
set border 3 linecolor "gray50"
set tics nomirror
set grid ytics linecolor "gray80"
set logscale y
set style data linespoints
set for [line = 1:4] linetype line linewidth 2 pointtype 7 linecolor rgb word("#d9822b #3b6fb6 #4f9d69 #8a8a8a", line)

set output "players.svg"
set xlabel "Players, at six actions a second each"
set ylabel "Milliseconds"
set xrange [0:]
set ytics (5, 10, 25, 50, 100, 250, 1000)
plot for [column = 2:5] "players.csv" using 1:column

set output "transfers.svg"
set xlabel "Transfers a second, as more are kept in flight"
set ylabel "Reply p99, ms"
set ytics (5, 10, 25, 100, 1000, 10000)
set key top right
set format x "%.0s%c"
plot for [name in "Reprise Redis Tarantool PostgreSQL"] "transfers.csv" \
    using 3:(strcol(1) eq name ? $4 : NaN) title name
