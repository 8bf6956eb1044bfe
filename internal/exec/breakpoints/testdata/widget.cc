#include "names.h"

Widget::Widget() {}
Widget::~Widget() {}
