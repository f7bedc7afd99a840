// Pays once in the bank, and prints the balance that its tables then show. It takes the URLs of some nodes.

#include <iostream>

#include "world.hpp"

using namespace Bindings;

int main(int count, char **arguments) {
    World world({"bank", {arguments + 1, arguments + count}});
    std::optional<int> status;

    world.tables.account.on_update([](const Account &row, const Account &before) {
        std::cout << "account " << row.id << " gains " << row.balance - before.balance << "\n";
    });
    world.subscribe({world.tables.account.where(AccountColumns::id.lt(10))}).then([&](const auto &) {
        world.reducers.transfer(0, 1, 30).then([&](const reprise::Result<reprise::Unit> &paid) {
            const Account *payee = world.tables.account.get(1);
            if (paid && payee) std::cout << "balance " << payee->balance << "\n";
            else std::cerr << paid.error.message << "\n";
            status = paid ? 0 : 1;
        });
    });

    // A game calls `poll()` once a frame. This has nothing to draw, and so lets it wait.
    while (!status) world.poll(100);
    return *status;
}
