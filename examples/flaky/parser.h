#pragma once

#include <string>

constexpr int kMaxDepth = 8;

// Reports whether the brackets of text match, and are nested at most kMaxDepth deep.
bool parse(const std::string &text);
