# Written by a model, and checked by no native speaker.
name: Tiếng Việt
phrases:
  This is an exercise. No help is sent.: Đây là diễn tập. Sẽ không có cứu hộ.
  In a real emergency, tell the staff here or call emergency services.: Nếu khẩn cấp thật, hãy báo cho nhân viên ở đây hoặc gọi số khẩn cấp.
  This is a real emergency, and no part of the exercise: Đây là tình huống khẩn cấp thật, không phải diễn tập
  Your report is marked as real. It goes to the responders ahead of the exercise, and is kept when that ends.: Báo cáo của bạn được đánh dấu là thật. Nó được gửi đến đội cứu hộ trước các báo cáo diễn tập, và được giữ lại khi diễn tập kết thúc.
  That report is closed.: Báo cáo đó đã đóng.
  Report an event: Báo cáo sự việc
  Report station: Trạm báo cáo
  A report does not call for help. If a life is in danger, tell the staff here or call emergency services.: Báo cáo không phải là cuộc gọi cầu cứu. Nếu có người nguy hiểm đến tính mạng, hãy báo cho nhân viên ở đây hoặc gọi số khẩn cấp.
  Where is the event?: Sự việc xảy ra ở đâu?
  Where it is happening, not where you are now.: Nơi sự việc đang xảy ra, không phải nơi bạn đang đứng.
  Address, place, coordinates or map link: Địa chỉ, địa điểm, tọa độ hoặc liên kết bản đồ
  Landmark near the event: Địa điểm dễ nhận biết ở gần sự việc
  Not listed, or not sure: Không có trong danh sách, hoặc không rõ
  Here, at this station: Ngay đây, tại trạm này
  What kind of event is it?: Đây là loại sự việc gì?
  None of these, or not sure: Không phải các loại này, hoặc không rõ
  Correct your report: Sửa báo cáo của bạn
  Not saved yet: Chưa được lưu
  "Saved before:": "Đã lưu trước đó:"
  I am reporting for someone else: Tôi báo cáo giúp người khác
  What happened?: Chuyện gì đã xảy ra?
  Is a life in danger now?: Hiện có ai đang nguy hiểm đến tính mạng không?
  We could not tell from your words. If you answer yes, your report goes to the responders as a call for help.: Chúng tôi chưa rõ điều đó qua lời của bạn. Nếu bạn trả lời có, báo cáo sẽ được chuyển đến đội cứu hộ như một lời kêu cứu.
  Yes, a life is in danger: Có, có người nguy hiểm đến tính mạng
  No, nobody is in danger: Không, không ai gặp nguy hiểm
  A life is in danger now: Đang có người nguy hiểm đến tính mạng
  Phone or other contact (optional): Số điện thoại hoặc cách liên lạc khác (không bắt buộc)
  It is for responders only, and is not made public.: Chỉ dành cho đội cứu hộ, và không được công khai.
  Remove the photos sent before: Xóa các ảnh đã gửi trước đó
  Photos (optional): Ảnh (không bắt buộc)
  Please choose your photos again.: Vui lòng chọn lại ảnh.
  If this does not open, send without one. You can add it afterwards.: Nếu không mở được, hãy gửi mà không kèm ảnh. Bạn có thể thêm ảnh sau.
  Send as a correction: Gửi làm bản sửa
  Send as a new report, for someone else: Gửi làm báo cáo mới, cho người khác
  Send as a new report: Gửi làm báo cáo mới
  "Send as a correction: it replaces the report saved before": "Gửi làm bản sửa: thay thế báo cáo đã lưu trước đó"
  "This was also saved, when the connection broke. Take it back with my correction:": "Nội dung này cũng đã được lưu khi mất kết nối. Rút lại nội dung này khi gửi bản sửa của tôi:"
  Take back my earlier report: Rút lại báo cáo trước của tôi
  Send report: Gửi báo cáo
  Blank form for someone else: Mẫu trống cho người khác
  What is in this form will not be sent, and earlier reports from this device will be closed.: Nội dung trong mẫu này sẽ không được gửi, và các báo cáo trước từ thiết bị này sẽ bị đóng.
  "Blank form for someone else: erase this one": "Mẫu trống cho người khác: xóa mẫu này"
  Saved here: Đã lưu tại đây
  Not taken back: Không rút lại được
  Not taken back yet: Chưa rút lại được
  Taken back: Đã rút lại
  Saved here, but where is it?: Đã lưu tại đây, nhưng sự việc ở đâu?
  Saved here, but what is it?: Đã lưu tại đây, nhưng đó là việc gì?
  Saved here, but please read on: Đã lưu tại đây, nhưng xin đọc tiếp
  From the next update on, your report no longer counts.: Từ lần cập nhật tới, báo cáo của bạn không còn được tính.
  If it said that a life is in danger, it stays with the responders, marked as taken back, until they close it.: Nếu báo cáo nói có người nguy hiểm đến tính mạng, đội cứu hộ vẫn giữ báo cáo, có ghi là đã rút lại, cho đến khi họ đóng nó.
  We cannot put it on the map, so responders may never find the place. Please say where it is, below.: Chúng tôi không xác định được vị trí trên bản đồ, nên đội cứu hộ có thể không tìm ra nơi đó. Vui lòng ghi địa điểm ở bên dưới.
  We cannot tell what kind of event it is, so responders may never learn what is needed. Please choose one, below.: Chúng tôi không rõ đây là loại sự việc gì, nên đội cứu hộ có thể không biết cần giúp gì. Vui lòng chọn một loại ở bên dưới.
  Your report is saved here, at this station. This does not mean that anyone has read it, or that help is coming.: Báo cáo của bạn đã được lưu tại trạm này. Điều đó không có nghĩa là đã có người đọc, hay cứu hộ đang đến.
  If a life is in danger, tell the staff here or call emergency services.: Nếu có người nguy hiểm đến tính mạng, hãy báo cho nhân viên ở đây hoặc gọi số khẩn cấp.
  "Marked: a life is in danger now": "Đã đánh dấu: đang có người nguy hiểm đến tính mạng"
  "Place:": "Địa điểm:"
  "Near:": "Gần:"
  "Contact:": "Liên lạc:"
  "Photos saved:": "Số ảnh đã lưu:"
  Station: Trạm
  receipt: biên nhận
  Add this to my report: Thêm vào báo cáo của tôi
  Correct it, or take it back: Sửa hoặc rút lại báo cáo
  Add a photo: Thêm ảnh
  "Stay on this Wi-Fi, and open this address in your usual browser:": "Hãy giữ kết nối Wi-Fi này, và mở địa chỉ sau bằng trình duyệt bạn thường dùng:"
  "To send another report, go back to the page where you sent this one.": "Để gửi báo cáo khác, hãy quay lại trang mà bạn đã gửi báo cáo này."
  Send another report: Gửi báo cáo khác
  Report for a different person: Báo cáo cho một người khác
  Finish, and hide my report: Kết thúc và ẩn báo cáo của tôi
  On a shared device, choose one of the last two. After that, nobody can correct your report, add photos to it or take it back.: Nếu dùng chung thiết bị, hãy chọn một trong hai nút cuối. Sau đó không ai có thể sửa, thêm ảnh hay rút lại báo cáo của bạn.
  Your report is already saved here, with receipt: Báo cáo của bạn đã được lưu tại đây, với biên nhận số
  Photos of the event: Ảnh về sự việc
  Send photos: Gửi ảnh
  That report is closed: Báo cáo đó đã đóng
  The device may have been handed on since it was sent. The report stays as it was, and nothing new was saved. If something has changed, send a new report.: Thiết bị có thể đã được chuyển cho người khác sau khi gửi. Báo cáo vẫn như cũ, và không có gì mới được lưu. Nếu có thay đổi, hãy gửi báo cáo mới.
  Nothing at this address: Không có gì ở địa chỉ này
  Check the address, and that you are on the Wi-Fi where you sent your report.: Hãy kiểm tra địa chỉ, và xem bạn có đang dùng Wi-Fi ở nơi đã gửi báo cáo không.
  Not saved yet. Please write what happened.: Chưa được lưu. Vui lòng viết chuyện gì đã xảy ra.
  Not saved yet. The report is too long. Please shorten it.: Chưa được lưu. Báo cáo quá dài. Vui lòng viết ngắn lại.
  You sent this form before, with other details. What is in the form now is not saved yet. At the bottom, choose whether it is a correction or a new report.: Bạn đã gửi mẫu này trước đó với nội dung khác. Nội dung hiện tại chưa được lưu. Ở cuối trang, hãy chọn đây là bản sửa hay báo cáo mới.
  Not saved yet. This report has been corrected too often. Please send it as a new report.: Chưa được lưu. Báo cáo này đã bị sửa quá nhiều lần. Vui lòng gửi làm báo cáo mới.
  "Not saved: this station's storage is full. Tell the staff, and send it again later.": "Không lưu được: bộ nhớ của trạm này đã đầy. Hãy báo cho nhân viên và gửi lại sau."
  We could not confirm that it was saved. Please send it again. It will not count twice.: Chúng tôi không xác nhận được là đã lưu. Vui lòng gửi lại. Báo cáo sẽ không bị tính hai lần.
  No photo was chosen. Please choose one.: Bạn chưa chọn ảnh nào. Vui lòng chọn một ảnh.
  A photo was not saved, because it could not be read. Try another photo, or a screenshot of it.: Một ảnh không được lưu vì không đọc được. Hãy thử ảnh khác hoặc ảnh chụp màn hình.
  A photo was not saved, because the file is incomplete. Send it again, or take another.: Một ảnh không được lưu vì tệp không đầy đủ. Hãy gửi lại hoặc chụp ảnh khác.
  A photo was not saved, because it has too many megapixels. Take it at a lower resolution, or send a screenshot of it.: Một ảnh không được lưu vì có quá nhiều megapixel. Hãy chụp ở độ phân giải thấp hơn hoặc gửi ảnh chụp màn hình.
  Not every photo was saved. The limit is 10 photos of 20 MB each.: Có ảnh không được lưu. Giới hạn là 10 ảnh, mỗi ảnh 20 MB.
  Not every photo arrived, because the connection broke or the station was busy. Please add them again.: Có ảnh không đến nơi vì mất kết nối hoặc trạm đang bận. Vui lòng thêm lại ảnh.
  Photos were not saved, because this station's storage is nearly full.: Ảnh không được lưu vì bộ nhớ của trạm này gần đầy.
  The photos that you sent before stay with the earlier report. Please add them again if they belong here.: Các ảnh bạn đã gửi vẫn thuộc về báo cáo trước. Vui lòng thêm lại nếu ảnh thuộc về báo cáo này.
  "Photos cannot be added or removed: a later report from this device may say the opposite. If this one is true now, send a new report. To remove its photos, take the report back.": "Không thể thêm hay xóa ảnh: một báo cáo sau đó từ thiết bị này có thể nói ngược lại. Nếu báo cáo này hiện vẫn đúng, hãy gửi báo cáo mới. Để xóa ảnh, hãy rút lại báo cáo."
  "Photos cannot be added or removed: this report is too old to be counted, or was taken back. If it is still happening, send a new report.": "Không thể thêm hay xóa ảnh: báo cáo này đã quá cũ để được tính, hoặc đã được rút lại. Nếu sự việc vẫn tiếp diễn, hãy gửi báo cáo mới."
  This does not count yet. The station is waiting for its backup copy, and passes it on after that. Please tell the staff.: Báo cáo này chưa được tính. Trạm đang chờ bản sao lưu, rồi sẽ chuyển báo cáo đi. Vui lòng báo cho nhân viên.
  Your earlier report is not at this station, and may still count. To correct it or take it back, join the Wi-Fi where you sent it.: Báo cáo trước của bạn không ở trạm này, và có thể vẫn được tính. Để sửa hoặc rút lại, hãy kết nối Wi-Fi ở nơi bạn đã gửi.
  The report may be in no event, so responders may never see its photos. Its first receipt says why, and lets you correct it.: Báo cáo có thể không thuộc sự việc nào, nên đội cứu hộ có thể không thấy ảnh. Biên nhận đầu tiên cho biết lý do và cho phép bạn sửa.
  This reads as a question, an offer or a greeting, so it adds to no event. If something is wrong, correct the report and say what is happening.: Nội dung này giống một câu hỏi, lời đề nghị giúp đỡ hoặc lời chào, nên không được tính vào sự việc nào. Nếu có chuyện không ổn, hãy sửa báo cáo và cho biết điều gì đang xảy ra.
  This reads as saying that something is over, or is not true. If it is still happening, correct the report and say so.: Nội dung này có vẻ nói rằng sự việc đã qua hoặc không có thật. Nếu sự việc vẫn tiếp diễn, hãy sửa báo cáo và nói rõ.
  The position that came with it is very far from here, or has latitude and longitude the wrong way round. Please check the place.: Vị trí gửi kèm ở rất xa đây, hoặc bị đảo vĩ độ và kinh độ. Vui lòng kiểm tra lại địa điểm.
  How many people need help? (optional): Có bao nhiêu người cần giúp? (không bắt buộc)
  How deep is the water? (optional): Nước ngập sâu đến đâu? (không bắt buộc)
  No water, or not sure: Không ngập, hoặc không rõ
  Up to the ankles: Đến mắt cá chân
  Up to the knees: Đến đầu gối
  Up to the waist: Đến thắt lưng
  Up to the chest: Đến ngực
  Over the head: Quá đầu người
  "People:": "Số người:"
  "Water:": "Mực nước:"
  "Notice from the responders:": "Thông báo của lực lượng cứu hộ:"
  "Your call has left this station, and is on the responders' list.": "Lời kêu cứu của bạn đã được gửi đi từ trạm này và có trong danh sách của lực lượng cứu hộ."
  "Your call is not yet known to have left this station. The station keeps trying.": "Chưa có xác nhận lời kêu cứu của bạn đã được gửi đi từ trạm này. Trạm vẫn đang tiếp tục gửi."
  "A responder has seen it. This does not mean that help is on its way.": "Một nhân viên cứu hộ đã xem. Điều này không có nghĩa là cứu hộ đang đến."
  "There is no word yet that anyone has seen it.": "Chưa có tin cho biết đã có người xem."
  "There is no word yet that anyone has seen your correction.": "Chưa có tin cho biết đã có người xem phần sửa của bạn."
  "There is no answer yet.": "Chưa có câu trả lời."
  "Answer from the responders:": "Trả lời của lực lượng cứu hộ:"
  "Time since it was written:": "Được viết cách đây:"
  "Check for an answer to your call": "Xem câu trả lời cho lời kêu cứu của bạn"
  "What has become of your call": "Tình trạng lời kêu cứu của bạn"
  "Write this code down. With it you can check later, from any device on this Wi-Fi. Whoever has it can read the answer.": "Hãy ghi lại mã này. Bạn có thể dùng mã để kiểm tra sau, từ bất kỳ thiết bị nào trên Wi-Fi này. Ai có mã đều đọc được câu trả lời."
  "Emergency staff read your report, with its photos, place and contact. It is kept until they delete the records of this emergency.": "Nhân viên cứu hộ sẽ đọc báo cáo của bạn, gồm cả ảnh, địa điểm và thông tin liên lạc. Báo cáo được lưu cho đến khi họ xóa hồ sơ của đợt khẩn cấp này."
  "You ticked “Here, at this station”, and also typed what may be an address. The address is used if it is one. Emergency staff also see that you wrote from this station.": "Bạn đã đánh dấu “Ngay đây, tại trạm này” và cũng ghi nội dung có thể là địa chỉ. Nếu đúng là địa chỉ, địa chỉ đó sẽ được dùng. Nhân viên cứu hộ cũng thấy bạn gửi từ trạm này."
  "Receipt": "Biên nhận"
  "This report was not read as a call for help, so expect no answer. If a life is in danger, send a new report, and tick that box.": "Báo cáo này không được hiểu là lời kêu cứu, nên sẽ không có trả lời. Nếu có người nguy hiểm đến tính mạng, hãy gửi báo cáo mới và đánh dấu vào ô đó."
  "Code of another receipt (optional)": "Mã của biên nhận khác (không bắt buộc)"
  "Code on your receipt": "Mã trên biên nhận của bạn"
  "Check now": "Kiểm tra ngay"
  "No report at this station has that code. Check it, and that you are on the Wi-Fi where you sent your report. A code from an exercise ends with it.": "Không có báo cáo nào tại trạm này có mã đó. Hãy kiểm tra lại mã, và chắc chắn bạn đang dùng Wi-Fi nơi bạn đã gửi báo cáo. Mã của cuộc diễn tập sẽ hết hiệu lực khi diễn tập kết thúc."
  "That exercise has ended, and this report was part of it. Nothing was sent. If this is a real emergency, press Send report below.": "Cuộc diễn tập đó đã kết thúc, và báo cáo này thuộc về cuộc diễn tập. Chưa có gì được gửi. Nếu đây là trường hợp khẩn cấp thật, hãy nhấn Gửi báo cáo ở bên dưới."
  "The station cannot look it up just now. Please try again.": "Hiện trạm chưa tra cứu được. Vui lòng thử lại."
kinds:
  animal: Động vật
  boat: Tàu thuyền gặp nạn
  bridge: Sập cầu
  building: Nhà cửa hư hại
  chemical: Tràn hóa chất
  collapse: Sập nhà
  communications: Mất liên lạc
  crash: Tai nạn giao thông
  death: Có người chết
  debris: Đống đổ nát
  disease: Dịch bệnh
  earthquake: Động đất
  evacuation: Sơ tán
  explosion: Nổ
  fire: Cháy
  flood: Ngập lụt
  food: Cần thức ăn
  fuel: Cần nhiên liệu
  gas: Rò rỉ khí gas
  landslide: Sạt lở đất
  levee: Vỡ đê hoặc vỡ đập
  medical: Cấp cứu y tế
  missing: Người mất tích
  power: Mất điện
  rescue: Người bị mắc kẹt
  road: Đường bị chặn
  security: Cướp bóc hoặc bạo lực
  sewage: Tràn nước thải
  shelter: Cần nơi trú ẩn
  sinkhole: Hố sụt
  supplies: Cần nhu yếu phẩm
  tornado: Lốc xoáy
  tree: Cây đổ
  tsunami: Sóng thần
  water: Cần nước uống
