// Aborts inside inlined templates, a virtual call, a lambda and a callback from the C library.
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <thread>
#include <vector>

namespace project {

struct Task {
    virtual int run(int depth) = 0;
};

template <typename Element> struct Sorter : Task {
    std::vector<Element> elements{3, 1, 2};

    int run(int depth) override {
        if (depth > 0) {
            std::function<int()> again = [&] { return run(depth - 1) + 1; };
            return again() + std::getchar();
        }
        std::sort(elements.begin(), elements.end(), [](Element a, Element b) {
            Element pair[] = {a, b};
            std::qsort(pair, 2, sizeof a, [](const void *, const void *) -> int { std::abort(); });
            return a < b;
        });
        return 0;
    }
};

}  // namespace project

int main() {
    project::Sorter<long> sorter;
    std::thread([&] { sorter.run(2); }).join();
}
