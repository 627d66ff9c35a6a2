# An overload ends when its cause does

**Decision.** An entry node refuses a crowd at once, unless refused requests keep returning. Its window may fall below one request.
