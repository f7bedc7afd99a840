# Two players of examples/bank. In this folder of the unpacked package:
#
#     reprise generate PATH/TO/bank --language cpp --out .
#     cmake -S . -B build -DCMAKE_PREFIX_PATH="$PWD/.." && cmake --build build
#     build/pay http://127.0.0.1:7001

cmake_minimum_required(VERSION 3.16)
project(Bank LANGUAGES C CXX)

find_package(Reprise REQUIRED)

add_executable(pay pay.cpp)
target_link_libraries(pay PRIVATE Reprise::Client)

add_executable(audit audit.c)
target_link_libraries(audit PRIVATE Reprise::Client)
