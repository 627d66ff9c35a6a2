# An overload ends when its cause does
