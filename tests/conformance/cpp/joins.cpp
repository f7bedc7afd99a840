// Prints the SQL of some typed joins. It needs no node.

#include <iostream>

#include "world.hpp"

using namespace Bindings;

int main() {
    using Of = PieceColumns;
    reprise::Query<Label> labels;
    reprise::Query<Piece> pieces;
    auto some = pieces.where(Of::zone.eq(1U) || Of::name.eq("it's a.\"zone\""));
    auto joined = labels.join(some, LabelColumns::tag, Of::tag);

    for (const reprise::Sql &sql : std::initializer_list<reprise::Sql>{
             joined.where(LabelColumns::tag.gt(2U)),
             joined.limit(3),
             joined.join(some, LabelColumns::tag, Of::tag),
             labels.join(pieces.limit(3), LabelColumns::tag, Of::tag),
             labels.join(pieces, LabelColumns::tag, Of::zone),
             labels.join(pieces, LabelColumns::text, Of::name),
         })
        std::cout << sql.text << "\n";
}
